# N6604: An order that had taken a lost repair's number hid its author

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** A cut-off leader's order and a deputy's confirmed amendment had the same number. After a resume from that leader, revoking the deputy neither took the amendment back nor asked.

**Cause.** That resume [got no pages back](N6601-cut-off-leader-loses-the-books.md). The fallback named the number in its question, but revocations ask only about repairs that have the order `lost`.

**Fix.** The pages now come back. Where they cannot, an open repair whose number is closed in a partition gets that order.

**Test.** `CoordinatorGoesBackTest.alsoIfAnotherOrderHasTakenTheLostRepairsNumber` failed before.
