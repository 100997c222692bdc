# A reinstatement asks about an agent's own add as a fix by hand

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it showed.** The question advises `undo`, which would make the right stock wrong.

**Cause.** The fix for questions that vanished notes a dormant suspicion on a cancelled add. It stays when the add that it matched comes back too.

**Tried.** Nothing yet. The fix that caused it stays, since without it a fix by hand counts twice, unasked.

**Test.** `DormantQuestionTest`, expected to fail.
