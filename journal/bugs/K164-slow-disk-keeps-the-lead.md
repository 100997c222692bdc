# K164: A node with a slow disk kept its leaderships

- **Found by.** A model's reading of the journal and the manual.
- **Cause.** Only a single write of five seconds counted against a disk.
- **Fix.** A leader whose followers keep committing entries well before its own disk has them reports that as its problem (`SlowDisk`), and so hands over. Disks that are all slow move nothing.
- **Test.** `MoveSimulationTest.aDiskIsCalledSlowOnlyWhileOthersAreQuicker`. The handover on a problem is `Balancer`'s, and the two were not run together on a real slow disk.
