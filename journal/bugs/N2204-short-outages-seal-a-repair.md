# N2204: Three short outages seal a long repair to its end

Found on real nodes in an outside check of the seal, by a model. Orders were refused for 27 s.

**Cause.** N2032's fix sealed at once when partitions seemed to take turns to be down.

**Fix.** The repair must first have passed its approval.

**Test.** `FenceTest.threeShortOutagesDoNotSealIt`.
