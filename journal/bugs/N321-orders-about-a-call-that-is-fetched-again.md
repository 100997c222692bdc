# An order about a call is lost when the call is fetched again

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it shows.** An operator undoes or amends a call. Its partition is resumed to before the call ran, and fetches it from its caller again. It runs as it was sent,
and the repair says `done`.

**Cause.** A verdict names its action by its position. The fetched call gets a new one, as do the calls that it makes, and no group has the old one on record with its parent.

**Tried.** Only on paper. The order could note each call's parent and index, and the [redo](../going-back-in-time.md#repairs) could wait for the fetched calls and
look them up by those. That misses the calls that these make in turn, whose parents have new positions too.

**Test.** `LostRepairTest.aCallThatIsFetchedAgainStaysUndone`, expected to fail.
