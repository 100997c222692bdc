# N1604: Small MCP writes filled the heap

**Found** by an outside check of the clients, by a model. 1,000 writes of one task stopped two nodes of three.

**Cause.** Each write fetched all its task's reads from three groups, and nothing counted them.

**Fix.** `ReadsInMemory` gives them a sixteenth of the heap. A write waits for room, and is then `overloaded`.

**Test.** `ReadsInMemoryTest`. It is of a new class, so the bug's script is what failed before the fix.

**Cost.** On a small heap only a few writes fetch their reads at once.
