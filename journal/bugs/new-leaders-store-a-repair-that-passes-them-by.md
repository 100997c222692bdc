# New leaders store a repair that passes them by

**Open.** Found when the coordinator's pages moved a repair's timing by 2 ms, and `ManyNodesTest` failed. The commit before fails too, if the zone is lost 5 or 20 ms later.

**How it shows.** A zone with 200 of 600 partitions fails over as a repair ends. If it is lost 300 to 340 ms after the order, up to 70 of the new leaders open the repair's epoch and close it again, though it touches none of their rows. At 280, 295, 360 and 380 ms none does. No outage round begins in any case.

**Cause.** Not traced. It seems to happen when their first directive comes in the repair's last 100 ms.

**Test.** The test was first moved to 295 ms, which hid this. `ManyNodesTest.norDoItsNewLeadersStoreARepairThatPassesThemBy` now has 300 and 320 as expected failures, and demands all else there.
