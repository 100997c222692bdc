# The bounce of a merged correction skipped a member whose next send was open

**Found by** an outside check of the fixes, by a model.

**How it showed.** One correction changed a notice and withdrew another. A second repair wanted a new one in place of the latter, and that was refused. `failed` on the correction asked only about the first notice, so the other was never withdrawn.

**Cause.** `Resolver.addFailures` takes only the members' listings that are `compensated`. A listing stays open until the send that follows its withdrawal has ended.

**Not fixed.**

**Test.** `BouncedCorrectionsTest.aMergedCorrectionAlsoBouncesForAMemberWhoseNextSendIsOpen`, which is expected to fail.
