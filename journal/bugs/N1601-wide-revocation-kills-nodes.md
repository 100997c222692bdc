# N1601: One revocation of 1,000 names killed nodes

**Found** by an outside check of size and load, by a model. Two of three died, and again after a restart.

**Cause.** Each name carried a clock for every partition, and one step encoded all that for every partition.

**Fix.** A change writes each map of clocks once (`SharedClocks`), and one step sends 4 MiB of directives at most. A stored order is encoded anew when it is sent, so such a cluster recovers.

**Test.** `BoundedMessagesTest.aRevocationGrowsWithItsNamesPlusThePartitions_notTimes`.

**Cost.** A change of the stored format and of the protocol.
