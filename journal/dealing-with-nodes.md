# The coordinator deals with nodes

At 1,000 partitions a repair of 25 raised live p99 from 46 to 700 ms, and blocking took 1.2 s. At 2,000 it took 4 to 8 s. Four things grew with the partitions, and not with the damage.

| What | How we knew, at 44460707 |
|---|---|
| Messages | 1,870 reports and 1,000 directives a second with no repair, and 5,000 and 4,000 in one. Each directive was a request with a receipt, since a leader counts as confirmed for only 100 ms |
| Entries | A revocation wrote about nine in each partition on real nodes |
| Cuts | 10 bytes for each pair of partitions, stored twice in each |
| False silence | A report that was 0.6 s late began an outage, which lifts the seal |

## What each change gains

`ManyNodesTest` in memory: 1,000 partitions on 10 nodes, 25 of them damaged, and a revocation with a range. These are counts, from the order until a second after its end.

| | Messages a second, idle | Messages in the repair | Of those, reports and directives | Bytes | A bystander's entries | All bystanders store |
|---|---|---|---|---|---|---|
| Before | 3,000 | 11,174 | 11,174 | 22.5 MB | 5 | 20 MB |
| Bundles, and no repeats | **50** | **387** | 10,174 | 22.4 MB | 5 | 20 MB |
| And bystanders, and only the cuts that matter | 50 | 241 | 8,168 | **2.2 MB** | **1** | **0.38 MB** |
| All of it, with 10,000 on 100 nodes | 500 | 2,030 | 80,231 | 21.9 MB | 1 | 3.9 MB |

The last two changes were counted together. The entries and messages are the bystanders', and the bytes are the cuts'.

## Bundles

| Option | |
|---|---|
| A node folds its untouched partitions into a bitmap and one least clock | Argued. Each report's stamps are what shows a partition that its disk has gone back, and each clock bounds an order that it does not answer. A bitmap has neither |
| Split a directive into a shared and an own part | Argued. Once the cuts and the list of changed effects were out, what is shared was 150 bytes |
| **Bundles of the same envelopes, with a short line for one that is unchanged** | Chosen. Machines do not know whether they are on a node, so hosts without nodes and all loss checks are as they were |

So the wire follows the nodes, but the coordinator still reads two lines a second for each partition. Each bystander also gets four directives for a repair, and answers them: block, write-ahead, end and release.
A step passes over those that need nothing, so its pause is 3 µs for each partition, and not 10 or 100.

A node vouches for a leader that has spoken within 3 s. Without that limit, a leader that can commit nothing would hold a repair up unnoticed. Time in which the coordinator itself did not run counts for nobody's silence.

## Bystanders

| Option | |
|---|---|
| Open no epoch until a packet comes, and wait only for those that are reached | Argued. Every source would have to write to a reader before giving it a wrong cell, and refuse it under a seal. The effect gate, overtaking and outages would each need a second kind of epoch |
| **Open it, and postpone its entries** | Chosen. A new leader then finds an earlier state that was whole, as if it had missed some directives. That was always possible |

Three things must outlast a leader, and cause an entry: a block or its end, that an epoch is being applied (an idle partition promises to refuse what is stale), and one copy of the write-ahead.
If no partition is touched, the coordinator asks three for that copy. A sweep that the index has nothing for is no longer a job.

## A zone's failover

With 1,500 partitions on nine nodes, three were killed in mid-repair, and their leaders came back one by one between 0.7 and 1.2 s later. Each return began another outage round, and every partition takes part in those.

| | Reports and directives | Bytes | A bystander's entries |
|---|---|---|---|
| Rounds begin at once | 106,170 | 34.4 MB | 4 |
| Rounds wait 5 ms for each partition past 200, and 5 s at most | 14,747 | 3.5 MB | 1 |

A long outage still has every partition report ten times a second. A bystander cannot stay out of a round, since it must guard against what the absent can reach.

## Cuts

| Option | |
|---|---|
| Each partition keeps only its own | Argued. A resumed coordinator takes its log from one partition, and gossip from another. Either would lose the cut of a partition that had been down |
| Pack them | Still the square: 300 MB at 10,000 |
| **Keep only those that make a difference** | Chosen. A partition that has the block looks for a request after its cut. If there is none, the revocation means the same there without it |

The repair's record keeps them all, so the oracle does not take the engine's word for that. If a partition did not answer the order, every partition with any request of that principal keeps its cut.
