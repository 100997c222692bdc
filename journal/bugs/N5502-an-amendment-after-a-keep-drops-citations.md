# An amendment after a `keep` dropped all citations

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** A voucher cited two spoilt prices. It was kept after the first revocation, and a typo in its text was amended. The second revocation did not ask about it.

**Cause.** [N5009](N5009-an-amendment-drops-citations.md) took an amendment for an answer whenever the action had a `cited-read-changed` doubt, even a kept one.

**Fix.** Only an open question can be answered. An amendment ends earlier keeps, so the kept question is asked again, about the amended action.

**Test.** `AmendedCitationsTest.soDoesOneAfterAKeep`, seen to fail.
