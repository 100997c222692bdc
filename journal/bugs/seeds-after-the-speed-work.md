# Failing seeds after the speed work

Found by runs of fresh seeds, by models. A change to the engine gives a seed another course, so these were traced on 8faa303a8.

| `lab simulate` | Failed | Was | Cause |
|---|---|---|---|
| `--restarts --seed 840093` | `ReportsAreExact` | A wrong count | The engine's: see below |
| `--restarts --seed 840184` | `StateEqualsSerialReplay`, then `CellsSwitchWhole` | Right | The checks took an overtaker to be done before the repair that it passed |
| `--restarts --seed 810046` | As 840184 | Not traced | It failed on 57252f8d0, and passes on 8faa303a8. Its account, the status of an action that overtook, fits 840184's cause |
| `--outages --seed 686577010241` | `MoneyStartsFromTheLedger` | Right | The check did not know of a reversal that is on its way |

## An overtaker was done with nothing published

A partition voted for an overtaker and went down. The overtaker ended without it, and stored the counts of the vote, in which nothing is published yet.
The partition came back, published its part and closed the epoch in one go, so no report had the last count. `repair show` said `done` with `published` 0 there, for good.

**Fix.** When a straggler reports that it has closed the epoch, its share counts as published.
**Test.** `OvertakingVoteTest.aPartitionThatGoesDownAfterItsVoteHoldsUpNoOtherRepair`, which failed without the fix.

## The repair ahead ended first

The manual lets other repairs go on while an overtaker waits for an absent partition. So the repair that it passed can be done first. The two share no value, so that is right.
Both checks then judged the overtaker's revisions without its orders. They now count it as partly published, as `verify` does, and judge its keys when it is done.

## Money from a reversal on its way

One repair changed a posting from 1 to 3, which reverses it and posts it again. The next repair was drafted while the reversal was under way, and rightly counted from nothing.
It was done before the ledger had the reversal, so the check knew only 1 and 3. It now accepts nothing as a start only if the ledger's very next entry for that posting leaves 0.

## Outages

Of 600 fresh seeds of `--outages` from 9100000, one failed `OutagesHoldUpLittle`: [a returned partition was left out of every round](returned-partition-left-out-of-every-round.md).
Before that fix, 1,303 more from 9200000 had four such failures. With it, three of those pass.

## Fresh seeds since

| Commit | Mode | Seeds | Failed |
|---|---|---|---|
| 03854e10f, with the stricter oracle | `--erasures` | 400 | 9300167, a wait. 9300282, a mistake of the new oracle's, since mended |
| 870576b22, with the stricter checks | `--erasures` | 250 | None |
| 870576b22 | All | 400 | 9400344, slow. 9400055, a mistake of `ErasedStaysErased`, since mended. Its trace showed [a real bug](repeated-erasure-after-a-restore.md) |
| 870576b22 | `--restarts`, `--losses`, `--overtaking` | 100, 300, 84 | None |
| ad8897dfe | Only the coordinator resumed | 300 | None |
| After b5b6e9218 | The same, also from a replaced leader | 250 | Two mistakes of the checks, since mended |
| 8529cece0 | All, `--losses`, `--outages` | 74, 73, 75 | None |

Seed 174 of `--losses` showed one more mistake of a check. No check caught a wrong answer. **Slow:** in 9400344 a hot row's replay is [no quicker than its traffic](../slow-seeds.md).
**A wait:** "A fence lasts", in 9201081, 9300167 and seed 52 of `--outages`. Only the last was traced. Its write reads a wrong value that only waits with a held one, which is a known issue.
