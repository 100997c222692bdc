# Pacers that follow the moment, not the past

## The problem

During the night's repair live p99 was about 90 ms, against a target of 45. In a trace of the slowest 1%, a third of the time was spent in the client's lane, and a quarter in a leader that waited for its next entry.
Both pacers took slow answers for a full machine, and then waited up to 50 ms each. But in a repair most slow answers come from a pause of the collector or a large sync, which waiting does not relieve.
One pause of 40 ms raised a mean that took some thirty entries to fall again, each of them late. A write that reads first paid twice.

## The rules

| Where | Before | Now |
|---|---|---|
| Client | Each partition had its own gap, from its mean round trip, its silence and its last batch's size | All lanes to a node leave together (`Departures`), a third of the node's *quicker* round trips apart. Small flights share one packet. A lane with many unanswered flights skips departures |
| Leader | The gap grew with the mean delay of commits | With nothing uncommitted, or one light entry, a leader waits only its usual gap. So slow commits space entries for just as long as they last. A node with many replicas a core, and no cores to spare, yields as before |

The quicker round trips are slow only if all are, which is what a node that is short of cores looks like. So the fleet's small nodes are still sent few, large batches.

**The target is missed.** On 32 quiet cores, three runs in turns, p99 during the night was 93, 76 and 91 ms, against 131, 149 and 82 at 44460707. Before the repair it was 12 to 15 ms, against 18 to 21.
That build had other work on repairs too, and lacked the rule for one light entry. Neither rule was timed by itself, and `peak_rate` was not measured.
So the pacers were not the bound. The median in the repair is 11 to 17 ms, and p99 stays as high for two seconds after it, while reviews and the outbox have the leaders' threads. Pauses of the collector and long turns are what is left.

## Many partitions

With 1,000 partitions nearly each write has an entry to itself. It then took eight turns on a core, each on cold caches, and the profile was flat. Half of the CPU was the replicas' threads.
Replicas were dealt out to those for good, so a partition that was being repaired also held up its two dozen neighbours.

Now they share one queue (`RunQueue`). On a busy node turns gather for a beat, a thread is called for each sixteen, and what its short turns send leaves together: packets, the sync, and answers to clients.
A node with no more replicas than threads still gives each its own, so the night's path is as it was. The coordinator always has its own.

`wide --regions 8 --rate 6000` on eight busy cores. One cluster switched between the settings every six seconds. These are µs of the nodes' CPU for a write, without the compilers.

| Setting | Each stretch | Replicas' threads: µs; turns on a core |
|---|---|---|
| The queue, with a wake-up for each turn | 495, 570, 612 | 270; 2.4 |
| A beat of 2 ms | 511, 610 | 249; 0.6 |
| And shared packets | 487, 506, 551 | 226; 0.5 |
| **A beat of 4 ms, and shared packets** | 474, 470, 468 | 204; 0.3 |

That is a sixth. Busy cores gather turns by themselves, so a quiet machine may gain more. The price is up to 4 ms twice for a write, which a node pays only while over half of its cores are in use.
What is left is each entry's own work: a drain, Raft's bookkeeping on three replicas, and a sync of each replica's own log every few seconds.
