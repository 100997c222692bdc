# N2041: MCP reads filled the heap

**Found** by an outside check of the clients' fixes, by a model. A thousand at once, of a row of 250 KB, stopped a node.

**Cause.** Nothing bounded the reads that were being noted.

**Fix.** A principal and its grants have 16 reads under way for each group, and all principals 32. Large replies share a bound in bytes while they are noted. One that does not fit is dropped at once, as `overloaded`.

**Tests.** `ReadsInMemoryTest.onePrincipalHasOnlySoManyReadsOfAGroupUnderWay` and `manyPrincipalsTogetherHoldFewLargeReplies`. Both fail with the bounds taken out.
