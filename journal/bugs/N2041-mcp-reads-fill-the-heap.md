# N2041: MCP reads filled the heap

**Found** by an outside check of the clients' fixes, by a model. A thousand at once, of a row of 250 KB, stopped a node.

**Cause.** Nothing bounded the reads that were being noted.

**Fix.** A principal and its grants have 16 under way for each group. Many principals together still have no bound in bytes.

**Test.** `ReadsInMemoryTest.onePrincipalHasOnlySoManyReadsOfAGroupUnderWay`.
