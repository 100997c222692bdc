# A correction that bounces after its message has moved is made good by withdrawing the right message

**Found by** an outside check of the fixes, by a model.

**Cause.** The origin has handed the message over, which looks the same as having withdrawn it. The record of corrections does not follow a handover.

**Not fixed,** and not tried, for lack of time. The giver would have to note who took the message, and pass the failure on, perhaps to another partition.

**Test.** `BouncedCorrectionsTest.aBounceAfterTheMessageHasMovedIsMadeUpForWithTheRightOne`, which is expected to fail.
