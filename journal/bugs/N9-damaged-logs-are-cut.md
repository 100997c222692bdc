# Damaged logs were cut silently

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** One bit in each of three logs lost 39 rows, with no line in any log.
- **Cause.** Opening took every bad record for a torn write, and cut before it looked at the mark.
- **Fix.** It is damage if the mark names that entry. With no mark, it is damage if the record lacks no sector and whole ones follow it. Any other cut is logged, and leaves a copy.
- **Test.** `DiskRuleTest.aLogThatIsDamagedInTheMiddleIsReportedAndLeftAsItIs`.
- **Costs and what failed.** After a reboot, damage in the very last record, or a zeroed sector, looks just like a torn write. The replica is then unproven, and its peers refill it.
