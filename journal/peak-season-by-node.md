# Peak season, with a coordinator that deals with nodes

## The question

[The last run on many machines](peak-season.md) lost a zone in mid-repair, left one write in 500 unserved, and was not checked to the end.
Since then the seal is stored, failures are found by node, look-ups shed load, and the coordinator deals with nodes.

**Does a repair of 2.6 million actions in 500 partitions now end right, with no write unserved, when a zone is cut off and loses its power? And what does it cost with no fault?**

One machine of 32 cores cannot say. The fleet's runs fill 28 of its cores, so a restarting node takes them from all the others, and crowding hides the design.
At this size live traffic alone took 21 cores, and two zones must carry it and the repair. Nor has one machine a network to cut, or unsynced writes to lose.

The smallest cluster that answers it is the earlier quarter: six machines of 8 cores in three zones, and one for the clients. The whole size waits until this one holds.

The first pair of runs left two more. The run with the fault was not checked, since I gave the machines up before their stores had been copied. And the repair's threads sat at the budget's floor
on machines that were half idle: **is that floor the bound, and what do live writes pay without it?** On one machine, three nodes share all the cores, so their budget is four times as large.

## The answer

**At a quarter of the size, a repair that loses a zone ends right, and every write is served. It is no quicker than before, and live writes still wait too long.**

    unpick lab bench peak-season --regions 10 --scale 7.25 --rate 25000 --warm-up 60 --node-memory 12g --hosts ... --zones a,b,c [--faults]

Each column is one run, on virtual machines of 8 cores with TLS and no added delay. Their network goes through their own cores. The two pairs had different machines, and the second's host took up to 3.9 cores
from one node in the run without a fault. So the columns show what holds, and their differences show little. The second pair is 17e119b8 with [a patch](patches/budget-by-machine-load.patch).

| | 945b6f96, earlier | cade9710 | With the fault | Second pair | With the fault |
|---|---|---|---|---|---|
| `repair_s`, for 2.56 million actions | 35.9 | 43.0 | 53.5 | 56.8 | 36.9 |
| `blocked_s` | 1.1 | 0.69 | 0.56 | 1.06 | 0.54 |
| `drained_s` | 95 | 94 | 120 | 101 | 105 |
| Live p99 before; during, ms | 71; 688 | 108; 586 | 93; 840 | 186; 1,016 | 85; 913 |
| Least second | 0.60 | 0.75 | 0.62 | 0.78 | 0.62 |
| Longest refusal, s | 1.2 | 10.0 | 6.6 | 7.2 | 4.3 |
| The longest write with the zone away, s | | | 6.8 | | 4.4 |
| `live_cores` | 21 | 17.7 | | 18.2 | |
| The check | Right | Right: 9.0 million actions, none unserved | **Not made** | **Ran out of memory,** beside the other | Right: 9.4 million actions, none unserved |

**The fault.** The coordinator's zone was cut off about 9 s into the repair, lost its power and unsynced writes 15 s later, and was started again after a minute. Its stores are the ones that the oracle read.

**Full disks, by accident.** In the last run I had left the run before on the same 8 GB disks. As the zone returned, three of the other four nodes ran out of room, and refused writes. Their leaders moved to the cold nodes that were still
fetching snapshots. Writes waited for up to 58 s, and all were served. Two minutes before, `status` had said that the first node's disk would be full in four days: the forecast follows history, and not logs or snapshots.
In the first pair the return had a p99 of 149 to 397 ms, and one write waited 7.5 s.

## Where the time goes

| In the first run | Seconds | Live p99 by second, ms |
|---|---|---|
| Drafting, at about 170,000 actions a second at first | 0 to 10 | 200 to 560 |
| The tariff's readers in `carrier`, at 60,000 to 80,000 | 10 to 31 | 150 to 510 |
| The switch | 31 to 38 | 1,200 to 2,100 |
| One `orders` partition, which stood still | 38 to 43 | |

A node used about 4.5 cores in the repair: 1.3 for replicas' turns, 0.9 for jobs, and 0.5 each for its stores, the compiler and the collector. The longest refusals were of `quote` and `weigh`, which read the tariff.

## A wrong guess

Jobs had 0.8 to 1.0 cores, which is the budget's floor, and the process had 55% of its machine. So I took the machine for half idle, and had the budget follow the machine's load in place of jobs' waits.
The second pair also read `/proc/stat`: while they drafted, most nodes had only 0.4 to 1.3 idle cores. The rest went to the network, to waits for the disk, and to the host. Jobs rose to 1.3 or 1.4 cores on the three nodes that lost least, and stayed
at the floor on the others. **No gain is shown, so the patch is not in.** It deserves a run on steady machines.

The floor does decide the end, though. A node that its host starved kept its leaders and its floor, and the last 8% of drafting took 20 s while other machines idled.

## Open

- The switch has the worst seconds. All partitions publish at once, and the budget does not seem to hold that.
- Refusals are 4 to 10 s, against 1.2 before. They were not traced.
- Drafting cannot move to a machine that has room.
- The whole size was not run, since the quarter misses its aims. It also needs several senders, and one check at a time.
