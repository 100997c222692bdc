# N6004: An erasure made a bounded retry endless

- **Found by** an outside check of the last fixes, by a model. The fixes of N4301 and N5408 had caused it.
- **How it showed.** A chain of calls charged instalments until the customer's row showed three. She was erased while it ran, and the provider got 1,359 charges in 16 s.
- **Cause.** A late action finds its key empty and loses its writes, but its calls and effects go on. So a loop that keeps its count under that key never ends.
- **Fix.** The era that an erased action hands on notes its key and handler. An erased action that finds its own there makes no calls and sends nothing (`Action.admit`). Each loop thus gets one more round at most.
- **Rejected.** Letting only the first erased action of a chain lead on would lose totals behind two erased services. Dropping every late effect would not end a loop of calls.
- **Cost.** 8 bytes in such a chain's records for each erased action before them. A loop that counts in its input is cut short too.
- **Left.** A late action still passes any "only once" test in its own rows, once for each late request. So did one in 0.7.0. `OnlyOnceAfterErasureTest` shows it as an expected failure.
- **Test.** `LateAfterErasureTest.aLoopThatCountsInHerRowsEnds`.
