# An order about a call is lost when the call is fetched again

**Fixed, but for two narrow cases.**

**Found by** an outside check of the fixes, by a model.

**How it showed.** An operator undoes or amends a call. Its partition is resumed to before the call ran, and fetches it from its caller again. It ran as it was sent,
and the repair said `done`.

**Cause.** A verdict names its action by its position. The fetched call gets a new one, as do the calls that it makes, and no group had the old one on record with its parent.

**Fix.** A partition that drafts a call under a new order tells the caller, which notes that with the epoch's revisions and tells its own caller (`OrderTrail`).
A [redo](../going-back-in-time.md#repairs) tells the notes back. If the call has another position by then, or gets one later, a follow-up repair asks a person (`OrphanedOrders`,
cause `run-lost`). The question names the repair and the action that it had ruled on.

| Option | |
|---|---|
| Give the verdict again at the new position | Misses the calls further down, whose parents have new positions too. A stop or a reopening would not reach the copy. |
| Ask about every fetched call that is older than an orphaned verdict | Needs no notes, but a restore of one day would ask about a day of calls, and not say which one is meant. |
| Let the node note each call's ancestors with the order | A cascade's verdicts pass no node. |

**What is left.** A caller that has lost the repair too has lost the note. And a note goes up only 64 callers, since each takes a round trip while the repair waits,
and a chain of live calls can have any length. Only a note that the coordinator keeps would close the first case.

**Cost.** One repair message and about 50 stored bytes for each call that an order names, and for each of its ancestors. They expire with the repair's revisions.

**Test.** `OrdersAboutLostCallsTest`. Its last test is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
