# N2268: One agent's reads of a dead service held up another's of a healthy one

**Found** by an outside check of the clients' fixes, by a model. They were `bot1` and `bot2`.

**Cause.** A reader's line was the sum of its name's hash and the group.

**Fix.** Each group has its own lines.

**Test.** `ReadsInMemoryTest.onePrincipalHasOnlySoManyReadsOfAGroupUnderWay`.
