# N6105: Open files grew with the data

**Found** by [a run with 1,000 replicas on a machine](../limits-on-many-machines.md). Five minutes into a repair the nodes reached their limit of 20,000 open files. Replicas failed and reopened, and the repair never ended.

**Cause.** Each replica kept two descriptors for every segment of its log, and up to 512 of RocksDB's tables. Both bounds were a replica's, and the limit is the node's. By the same sum, 250 replicas with 4 GB of rows each would pass the unit's 65,536.

**Fix.** Only a log's last segment stays open. All stores' tables share a quarter of the limit, as history's files share an eighth.

**Left.** A replica still holds ten files, and ten tables if it has so many. The run was not repeated.

**Tests.** `SegmentLogTest.onlyTheLastSegmentKeepsItsFileOpen` and `RocksValuesTest.aStoreAmongMany…`.
