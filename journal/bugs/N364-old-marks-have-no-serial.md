# A machine that was left before the upgrade was trusted after it

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A node went back to it, and 200 acknowledged rows were lost.
- **Cause.** An earlier release's marks still proved their disks, and all counted as number zero.
- **Fix.** Marks have version 2, and earlier ones prove nothing.
- **Test.** `DiskRuleTest.theMarkOfAnEarlierReleaseProvesNothing`.
- **Costs.** The first start after the upgrade is like one after a reboot: it needs every replica, or a resume.
- **Without the fix.** With marks of version 1 accepted, the test finds the disk current.
