# The bounce of a merged correction skipped a member whose next send was open

**Found by** an outside check of the fixes, by a model.

**How it showed.** One correction changed a notice and withdrew another. A second repair wanted a new one in place of the latter, and that was refused. `failed` on the correction asked only about the first notice, so the other was never withdrawn.

**Cause.** `Resolver.addFailures` took only the members' listings that were `compensated`. A listing stays open until the step that follows its correction has ended. A member that waited for a second correction was skipped too, and a repair back to the bounced value then sent nothing.

**Fix.** Every listing with the correction's key fails with it, open or not.

**A second correction.** A repair had one failure for each effect, so `failed` on its second correction of a message was refused. A failure is now recorded by the correction's key (`BouncedCorrectionsTest.bothCorrectionsOfOneRepairCanBounce`).

**Tests.** `BouncedCorrectionsTest.aMergedCorrectionAlsoBouncesForAMemberWhoseNextSendIsOpen` and the two after it. All three failed without the fix.
