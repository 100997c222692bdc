# After a resume, a result handler ran again and paid a second time

**Found by** an outside check of the fixes, by a model.

**How it showed.** A label was rightly repeated under its key. Its result handler then ran as for the first time, and its payment left again under a new key.

**Cause.** The doubt ended with the effect, and did not pass to what its answer leads to.

**Fix.** The result of an effect whose step may be in a lost history runs like a call that may have run: its own effects await a decision. That also holds when a person says `happened`.

**Test.** `DoubtPassesOnTest.aResultThatMayHaveRunDoesNotPayAgainUnasked`.
