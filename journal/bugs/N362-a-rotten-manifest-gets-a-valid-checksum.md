# One rotten bit in RocksDB's manifest lost rows on every replica

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** After a restart, 50 of 100 rows were absent with no error, and replaced disks were filled with that.
- **Cause.** The fix for N301 left this file out. RocksDB takes a record whose length runs past the end for a torn write, and opens an earlier state.
- **Fix.** Each checkpoint is opened for reading, and its manifest must name exactly its tables. Otherwise the replica opens again from the last one.
- **Test.** `DamageTest.norForAManifestOfRocksDbThatEndsEarly`.
- **Costs.** One opening of RocksDB for each checkpoint.
- **Without the fix.** Without the check of the manifest, the test fails.
