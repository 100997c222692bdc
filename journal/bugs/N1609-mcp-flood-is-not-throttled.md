# N1609: An MCP flood was never throttled

**Found** by an outside check of the clients, by a model. Another agent's median went from 15 ms to seconds.

**Cause.** The commands that list and check a task's reads belonged to nobody.

**Fix.** They are charged to their principal, which may also hold only half of the memory for cited reads.

**Test.** `RequestTest.aTasksReadsAreChargedToItsPrincipal` and `ReadsInMemoryTest`.
