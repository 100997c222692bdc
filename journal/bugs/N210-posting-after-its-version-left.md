# A posting could not be reversed once its handler's version had left the jar

**Found by** an outside check of the fixes, by a model.

**How it showed.** The repair was done, and the balance stayed wrong until the old version was deployed again.

**Cause.** Only the active release could run a live action.

**Fix.** A posting runs the newest version that takes it, among those active since its action. A reversal may run any. The action records that version, and a replay looks back through the releases in the same order, so history needs nothing new.

**Test.** `EffectsThroughDeploymentsTest.aPostingIsReversedAfterItsHandlersVersionHasLeftTheJar` and `whatARetiredVersionHasPostedIsReplayedByIt_andNoNewPostingRunsIt`.

**What failed.** The first attempt only asked a person, on the guess that history had to name the release. The second held reversals to the releases since their action too, which [a posting that has moved](N589-moved-posting-finds-no-version.md) can be older than.

**Cost.** Code that has left the jar can still run live, for these postings alone.
