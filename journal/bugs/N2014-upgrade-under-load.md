# N2014: The adapter exited instead of upgrading a busy database

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The upgrade needed the locks of all tables at once, and gave up after 40 tries.
- **Fix.** It locks only its own tables, and those that need another trigger. The inbox still takes the old trigger's rows. The adapter tries until it gets through.
- **Test.** `OwnershipTest.anUpgradeLocksNoRecordedTable`. The waiting has none in the project.
- **Cost and limits.** An upgraded inbox keeps two idle columns and a sequence. New revocations wait while a dump keeps the upgrade out, and each try holds writers up for 200 ms.
