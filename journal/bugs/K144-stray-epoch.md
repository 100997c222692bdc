# K144: A lost epoch stays open in a partition

Found by simulator seed 150001386.

**Cause.** The partition knew of it only from a peer, and the coordinator had gone back to lower numbers.

**Fix.** The coordinator passes any number that a partition reports, which closes it, and keeps a later repair from getting it.

**Test.** `LostWorkTest.aRedoEnds_thoughOnlyAPeerHadToldOfALostRepair`.
