# A correction that bounces after its message has moved is made good by withdrawing the right message

**Found by** an outside check of the fixes, by a model.

**Cause.** The origin has handed the message over, which looks the same as having withdrawn it. The record of corrections does not follow a handover.

**Fix.** The record moves with the message, and [the failure follows it](../news-of-moved-effects.md).

**Tests.** `BouncedCorrectionsTest.aBounceAfterTheMessageHasMovedIsMadeUpForWithTheRightOne`, and `BounceOfAMovedMessageTest` across partitions.
