# N5101: When two disks run low, the third node fills them, and reads stop

- **Found by** an outside check of limits, by a model. Both ran down to 0 bytes, and only more disk ended it.
- **Cause.** A leader asks only its own disk, and `Balancer` moves the lead to the one node that will not refuse. Followers append whatever comes.
- **Open.** Not tried yet. N5102, N5104 and N5106 have the same root: only a live write asks for room, and only on its leader's disk.
- **Test.** `BalancerTest.twoFullDisksOfThreeLeaveTheLeadWithOneThatRefusesWrites` is expected to fail.
