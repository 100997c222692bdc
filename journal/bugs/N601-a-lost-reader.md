# A partition that went back forgot who had read it

**Found by** reading the code for [N151](N151-a-partition-loses-a-repair.md), by a model.

**How it showed.** The ledger looked up the till's special for the first time, and the till was resumed to before that. Revoking the special's author
left the ledger's posting as it was, unlisted.

**Cause.** A look-up registers its reader in the source's store. Nothing noticed that the registration was lost.

**Fix.** Fetched rows carry a stamp. A peer whose stamp a partition cannot vouch for is registered for all of its tables.

**Cost.** That peer gets every notice of the partition from then on.

**Test.** `PartitionGoesBackTest.aReaderWhoseFirstLookUpWasLostHearsOfLaterRepairs`.
