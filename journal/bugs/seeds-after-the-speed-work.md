# Failing seeds after the speed work

**Open.** Found by runs of fresh seeds, by models.

None is traced. A change to the engine gives a seed another course.

| `lab simulate` | Fails | Also on |
|---|---|---|
| `--restarts --seed 810046` | `StateEqualsSerialReplay`: the status of an amendment that overtook | 57252f8d0 |
| `--restarts --seed 840093` | `ReportsAreExact`: an overtaker is done with nothing published | 57252f8d0 |
| `--restarts --seed 840184` | As 810046 | It passes there |
| `--outages --seed 686577010241` | `MoneyStartsFromTheLedger`: a repair starts from no sum | a2cc276a8 |

About 1% of fresh seeds of `--outages` fail `OutagesHoldUpLittle`. In two of five, a partition that was up went in and out of the absent ones. The suspect is that an idle partition's report now waits for its node's beat.
