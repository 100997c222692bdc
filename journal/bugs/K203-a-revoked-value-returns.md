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

**Open.** A handler that rejects the right value still keeps the revoked one, as N32's call does. The first law forces that: in the other sequence it is an ordinary `now-rejected`.

**Tests.** `CitedValuesTest`. `KeptRunTest.aRelapseIsNotPublishedBeforeAnOperatorHasSeenIt` is expected to fail.
