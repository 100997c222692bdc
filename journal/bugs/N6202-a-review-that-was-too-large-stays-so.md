# N6202: A review that ran out of memory holds refunds, also with more memory

**Open,** with no expected-failure test yet.

- **Found by** an outside check of the stored reviews, by a model. 0.7.0 sends the refund 3 s after the restart.
- **How it showed.** 50,000 bills hang on one open decision, which is more than a node of 256 MB can search. So a refund that hangs on nothing waits. After a restart with 2 GB it still did, 40 s later.
- **Cause,** by reading. The outcome `TOO_FAR` is [stored](../stored-reviews.md) now, and a change of leader no longer begins a new review. The next repair or answer does.
- **A likely fix.** Take that outcome for outdated once the partition that was full has a new leader.

## Failing seeds

These were met in the same work, and are not traced. A change to the engine gives a seed another course.

| `lab simulate` | Fails | Also on |
|---|---|---|
| `--restarts --seed 810046` | `StateEqualsSerialReplay`: the status of an amendment that overtook | 57252f8d0 |
| `--restarts --seed 840093` | `ReportsAreExact`: an overtaker is done with nothing published | 57252f8d0 |
| `--outages --seed 686577010241` | `MoneyStartsFromTheLedger`: a repair starts from no sum | a2cc276a8 |

About 1% of fresh seeds of `--outages` fail `OutagesHoldUpLittle`. In two of five, a partition that was up went in and out of the absent ones. The suspect is that an idle partition's report now waits for its node's beat.
