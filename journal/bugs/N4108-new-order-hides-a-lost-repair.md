# N4108: An early order hid a lost repair

**Fixed:** no repair gets a number during a [roll call](../roll-call.md). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A revocation was given before any partition had reported. It took a lost amendment's number, so no `lost` record or question was made.

**Cause.** The next number was free only in the survivor's books.

**Test.** `ResumedCoordinatorTest.aRevocationBlocksAtOnce_andTakesNoLostNumber_thoughNoTwoAreUpTogether`.
