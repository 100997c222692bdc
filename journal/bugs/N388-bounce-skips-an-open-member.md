# The bounce of a merged correction skipped a member whose next send was open

**Found by** an outside check of the fixes, by a model.

**How it showed.** One correction changed a notice and withdrew another. A second repair wanted a new one in place of the latter, and that was refused. `failed` on the correction asked only about the first notice, so the other was never withdrawn.

**Cause.** `Resolver.addFailures` took only the members' listings that were `compensated`. A listing stays open until the step that follows its correction has ended. A member that waited for a second correction was skipped too, and a repair back to the bounced value then sent nothing.

**Fix.** Every listing with the correction's key fails with it, open or not. An open listing that has failed keeps that key when its effect is corrected again. Otherwise the bounce of the next correction would count as reported already.

**Limit.** A repair has one failure for each effect. If one repair corrects a member twice, and the first correction is called `failed` while the second is open, the second cannot be called `failed` too: the word is refused. This follows from the code, and was not run.

**Tests.** `BouncedCorrectionsTest.aMergedCorrectionAlsoBouncesForAMemberWhoseNextSendIsOpen` and the two after it. All three failed without the fix.
