# N4005, N4009: Follow-ups wait for a moment that may never come

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** While one follow-up waited for an absent service, no other was made, though it reached nothing of that (N4005).
While idle agents were revoked 20 ms apart, a voided booking's result stood for 60 s and over 600 repairs (N4009).

**Cause.** The whole cluster had one batch of follow-ups under way at a time. The next was made after 250 ms with no repair, or 2 s with no pause, and short pauses are neither.
Corrections had the same mistake: they were released only at a moment with no repair, at which every partition had reported the last.

**Fix.** In `FollowUpMaker` each partition waits only for its own batch, and a pause that is too short to make a follow-up in no longer counts as one.
`SteadyRelease` keeps to one epoch until each partition has said once that its results are in, and releases that after ten seconds of repairs in a row.

**What is left.**
- Follow-ups that are made at one moment for one approval are one repair, and wait together. A partition's later ones wait for its first.
- Only 16 repairs can overtake a follow-up that waits.
- Corrections still waited while follow-ups never paused, or reviews outlasted the gap between repairs. That was [mended later](../stored-reviews.md#releasing-corrections).
- History expires, and a repair is shown as settled, only at a moment with no repair.

**Tests.** `FollowUpsGetTheirTurnTest`.
