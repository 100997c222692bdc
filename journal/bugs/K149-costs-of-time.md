# K149, K151, K154, K155, K162 and K165: What only costs time

- **Found by.** A model's reading of the journal.
- **State.** Left alone, since none gives a wrong answer, stops writes for good, or keeps a repair from ending.
- **K149.** While services always restart, the p99 of writes is over a second ([writes through kills](../writes-through-kills.md)).
- **K151.** At 2,000 partitions a block takes 4 to 8 s ([peak season](../peak-season.md)).
- **K154.** A deep chain of calls that only a replay makes costs the square of its depth. `WorkIsLinearTest.chainsOfRetriesCostNoMoreForEachCallThanAShortRepair` is expected to fail.
- **K155.** A plan of many amendments on hot rows is drafted again and again ([rare seeds](../rare-seeds.md)).
- **K162.** Live p99 during a repair is probably worse than in 0.4.0 ([release runs](../release-runs.md)).
- **K165.** A day of idempotency keys outgrows the Bloom filters ([thirty days](../thirty-days.md)).
