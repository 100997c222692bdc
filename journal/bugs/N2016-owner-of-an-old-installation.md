# N2016: Another cluster lifted the blocks of a database that 0.5.0 had installed

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Every cluster of 0.5.0 had the claim 0, and `remove` checked nothing before the upgrade.
- **Fix.** Until such a database is claimed, only a cluster that has all of its blocks may upgrade, claim or remove it.
- **Test.** `OwnershipTest.theOwnerOfAnEarlierReleasesDatabaseIsKnownByItsBlocks`.
- **Cost and limits.** An unblocking between the old adapter's stop and the new one's start calls for `--take-over`.
