# N2203: A partition with no repair work refuses readers for the whole repair

Found on real nodes in an outside check of the seal, by a model. Orders were refused for 23 s.

**Cause.** An idle partition refuses what reads another's wrong cell until that switches. Since N1111's fix, that is at the end.

**Fix.** While the repair is drafted, the source wakes its reader, as in an outage.

**Test.** `FenceTest.aPartitionWithNoWorkJoinsASlowRepairWhenItReadsAWrongCell`.
