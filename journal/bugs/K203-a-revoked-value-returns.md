# K203: A later repair brings a revoked value back

Found in a reading of the manual and the journal, by a model. A script then showed it for a sale over MCP, and N32's for a call that is made again.

**Cause.** An action in doubt keeps a run that depends only on its record, so that the same orders give the same state in any sequence. That run can have a price which an earlier repair had put right. Only outside effects waited for a second approval.

**Tried, and undone** (129dfb8a, 51954e77). Such a repair published nothing, became a plan again, and listed its relapses as decisions. An outside check, by a model, found that this was worse than the bug:

- `keep` on a draft's decision charged the revoked price again, with no operator's approval.
- The waiting repair lost its place, so an earlier amendment overwrote a later one.
- In an outage it asked for answers to decisions that it did not list, and others came and went with each draft.
- A second `revoke --apply`, or an approval of one relapse, accepted relapses that nobody had read.

**Fix, for citations.** An action whose citation has changed now takes the right values, as a rejected one does. The rule is still pure, so the three laws hold. We had argued that it would charge the repaired price for an order that was chosen on the wrong one.
So the values that the author cited stay (`ChosenValues`). No earlier repair can have put those right without raising the doubt.

**Cost.** `keep` no longer keeps a wrong value that the author never saw, or saw only in an answer. Doubts that 0.5.0 published stand until a repair reaches them.

**Fix, for the rest.** A handler that rejects the right value has only the revoked one to keep, as N32's call does. The first law forces that: in the other sequence it is an ordinary `now-rejected`.
So the one action waits, and not its repair. It is [held](../../docs/internals/replay.md#relapses) at the results that it had, and the repair ends at `needs-approval`. The next approval starts a follow-up that publishes the kept runs, and the repair is done after that.
That avoids all four faults of the first try: the decisions are ordinary published ones, a keep is for the held results, no repair loses its place, and an approval counts only once the list is whole.

| Also considered | Why not |
|---|---|
| Do not seal the repair, and let it keep its place | One relapse would leave all other damage standing, and hold up every later revocation |
| Hold the action until its decision is answered, with no approval | A repair that is done would break the first law |

**Cost.** A relapse needs a second approval even with no outside effects, and its payments count against the limit only once it is accepted. A redo that finds the repaired results holds the action again.
If a loss takes those too, the partition is back at the revoked value, and stays there. A transaction of an attached database is never held.

**Tests.** `CitedValuesTest` and `RelapseTest`. Nine cases of the second were seen to fail first.
