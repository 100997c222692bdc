# An order about a call is lost when the call is fetched again

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it shows.** An operator undoes or amends a call. Its partition is resumed to before the call ran, and fetches it from its caller again. It runs as it was sent,
and the repair says `done`.

**Cause.** A verdict names its action by its position. The fetched call gets a new one, as do the calls that it makes, and no group has the old one on record with its parent.

**Tried.** Only on paper. The order could note each call's parent and index, and the [redo](../going-back-in-time.md#repairs) could wait for the fetched calls and
look them up by those. That misses the calls that these make in turn, whose parents have new positions too.

Two more designs were worked through, and not built either.

- The callee tells the caller of each verdict on its call, and the call is fetched as that left it. That also misses the calls further down, and the action would lack the verdict, so nobody could take it back.
- A person is asked. The redo can see that a verdict names no action, but not which call it meant, nor whether it meant a lost request. So it must ask about every fetched call whose parent is older,
  and a caller that is down can deliver those long after the redo is done. That needs the orphaned verdicts stored, a repair when the calls come, and a new cause. It is the design to build.

**Test.** `LostRepairTest.aCallThatIsFetchedAgainStaysUndone`, expected to fail.
