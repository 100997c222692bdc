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

## On 32 cores

`lab bench wide --history 0 --no-references --warm-up 20`, three runs each, in turns. All were right, and no write was unserved. **The later commit also has other work,** on pacing and on what a visit costs, so these are not this change's gains alone.

| | 44460707 | 1ef11471 | Target |
|---|---|---|---|
| `repair_s` | 10.6, 10.9, 8.3 | 7.4, 7.9, 6.9 | 1.3 times the night's, so about 5.9 |
| `blocked_s` | 1.17, 1.08, 0.94 | 0.58, 0.69, 0.65 | 0.5 |
| p99 during, ms | 913, 778, 905 | 311, 453, 350 | 100 |
| Least second | 0.57, 0.58, 0.44 | 0.87, 0.74, 0.82 | 0.9 |
| p50; p99 before, ms | 5.6 to 6.9; 52 to 90 | **10.9 to 13.0**; 63 to 72 | |
| `tiny_repair_s` | 0.38, 0.35, 0.33 | 0.25, 0.23, 0.21 | |
| `live_cores`; `idle_cores` | 18.0 to 19.1; 0.94 to 1.09 | 13.1 to 13.9; **1.12 to 1.26** | |

Every target is missed, and the cores are the bound. In the repair's first 1.5 s the nodes ran on 23 of them: 7 for replicas, 4.4 for compilers and 4 for jobs. Ten replica threads were waiting for one.
The worst two seconds are the first, while the compilers are busiest. Live p99 is 63 to 72 ms with no repair at all.

**A wrong guess.** We had expected bystanders and reports to be most of the repair's cost. Under live traffic each partition writes 25 entries a second anyway, and the replicas' threads fell only from 8 cores to 7.
In a profile on 8 busy cores the coordinator had a seventh of its node's samples, and no bystander's work stood out. Not tried: a longer warm-up, and letting idle leaders go without ticks.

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

## What could not go

The rounds, the turns and the relay stay, for [the reasons that the stored seal left](nobody-up-together.md#what-went-and-what-could-not). The rounds now also serve added calls that have no place.

## Cuts

| Option | |
|---|---|
| Each partition keeps only its own | Argued. A resumed coordinator takes its log from one partition, and gossip from another. Either would lose the cut of a partition that had been down |
| Pack them | Still the square: 300 MB at 10,000 |
| **Keep only those that make a difference** | Chosen. A partition that has the block looks for a request after its cut. If there is none, the revocation means the same there without it |

The repair's record keeps them all, so the oracle does not take the engine's word for that. If a partition did not answer the order, every partition with any request of that principal keeps its cut.
