# N2304: Under an outage's seal, look-ups were `unavailable`

Found on real nodes in an outside check of [that seal](N2032-live-work-and-a-third-value.md), by a model. The refusal blamed a partition that was up.

**Cause.** A sealed source left fetches of its wrong cells unanswered.

**Fix.** It answers that they are sealed, and the reader refuses with `under-repair`.

**Test.** `OutageSealTest.onceAnythingHasSwitchedNoWorkJoinsThroughWhatHasYetTo` now demands that answer. All five cases failed before.
