# One night of rules differed from its second database

**Open.** **Found by** a rerun of an outside check of rules, by a model, after the fixes to attached databases.

**How it showed.** The check runs a shop's night under faults, keeps every decision, and compares the result with a database that got only the work that stands.
With seed 3, three nodes and an overloaded machine, it ended with three kinds of difference, though it had settled and verified. Only its last line was kept.

| Later runs | Result |
|---|---|
| Seed 3 twice and seed 4 once, on three nodes | Stopped at a time limit |
| Seed 3 twice, on one node | Right, with 2 and 3 decisions `+unexplained:shop.lines.gross` |
| Seeds 3 and 4 on three nodes, with the day's later fixes | Right, with no such decision |
| Seed 3 on three nodes, with 0.7.0 | Right, with no such decision |

**A guess.** An unexplained value that is kept gives such a difference. The [stricter rules for what is explained](../sending-each-row-once.md) and [sums with gaps](../unknown-sums.md) both make more of those.

**Test.** None.
