# The mirror refused rows that deferred constraints allow

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** It made the constraints immediate before its writes. It now does so after them. See [the fix that it followed](N78-refused-row-stops-the-mirror.md).

**Test.** `MirrorTest.rowsThatOnlyTogetherMeetADeferredConstraintArrive`.
