# Where the time goes at full size, in 0.7.0 (4ce618cff)

Measured by a model that did not write the code, on 10 January 2027. **Each column is one run.**

**The question:** does the release finish the main job at peak season with no help, and do its machines compute or wait meanwhile? One machine cannot say, since live traffic alone takes 72 cores.

**The answer:** it finishes unaided, also through a lost zone, in 3.4 to 4 times the limit. The machines mostly wait: for a budget, for the slowest of them, and for the coordinator.

    unpick lab bench peak-season --warm-up 60 --node-memory 12g --senders 4 --hosts ... --zones a,b,c [--faults]

That is 2,000 partitions, 100,000 writes a second and 10.3 million actions to repair, on 24 virtual machines of 8 cores, with four more that send. Their network goes through their own cores, and their hosts withheld 0 to 35% of their time.
The fault cut the coordinator's zone off 11 s into the repair, killed its nodes 15 s later, and started them after another minute. No unsynced write was dropped. In the first run, the coordinator's three nodes ran a flight recording.

| | No fault | A zone is lost |
|---|---|---|
| The check | **Not made:** it ran out of 31 GB. So this column is only a guide | Right: 42 million actions, 23 million acknowledged writes, 3.1 million outside effects, none unserved |
| `repair_s` | **57** | **92** |
| The limit, s | **17** | **23** |
| `blocked_s`; `drained_s` | 1.5; 155 | 1.0; 287 |
| Drafting: half, 90% and all of the machines had finished after, s | 26, 28, 34 | 35, 67, 69 |
| Publishing, by the machines' own jobs | 39, 40, 41 | 77, 81, 82 |
| Publishing, as the coordinator showed it | 52, 56, 58 | 86, 92, 92 |
| A live write before: typical; slowest 1%, ms | 11; 53 | 13; 61 |
| The same during the repair | 29; 387 | 45; 778 |
| The slowest 1% in the switch, in its worst second | 1,550 | 1,700 |
| Least second; longest refusal, s; longest write, s | 0.83; 5.4; 5.4 | 0.53; 7.5; 7.2 |
| Refused writes that were not aimed at damage | 2,958 | 2,922 |
| Leaders that moved during the repair | 375 | 1,157, of which 821 had to |

**The limit** is the repair's CPU over the cores that live traffic leaves idle. The repair took 122 µs an action on all replicas, or 1,250 core-seconds. Before it, 39% of 192 cores were idle, and with a zone gone 42% of 128.
At the 37 µs of the offline prototype it would be 5 and 7 s. Neither the disks nor the network seemed near a limit: a machine wrote 89 MB and sent 22 MB a second. Hosts that withhold time may not grant every idle core.

| Share of the machines' time, until 90% had drafted | No fault | A zone is lost (the 16 others) |
|---|---|---|
| Computing: the node's threads | 51%, against 38% before the repair | 47% |
| Sending, and all else outside the node | 12% | 9% |
| Waiting for the disk | 2% | 2% |
| Withheld by the host | 6% | 11% |
| Idle | 30% | 32% |

Drafting is finished on a machine when the coordinator shows 98% of the final count of the partitions that it leads. That count lags, so those times are upper bounds. Publishing is finished with a machine's last second of over 0.1 cores of jobs.

## What they waited for, largest first

1. **The coordinator: 16 s of 57, and 10 s of 92.** With no fault, every machine's jobs, disk writes and live latency were back to normal at 41 s. The coordinator went on counting until 57. It was as far behind at the start: after 10 s it showed 8% drafted, when jobs had used 37% of their CPU.
   In 11 of 28 polls it also listed healthy partitions as absent, up to 525 at once. From 41 to 61 s its code took about three quarters of a core. Over the repair, half of its samples are in `DirectiveSender.direct`, and a fifth in `Frontier.without`, which goes through every partition and pair.
   That it works through a queue of old reports is inferred, and not traced.
2. **The last machines: 34 s of 92, and 8 s of 57.** The last were last since they had more work. Two machines had given up all their leaders as slow, already before the fault. When the zone went, the one fellow that each had left led all 250 groups of its set.
   Those two drafted until 69 s, while the slow ones sat about half idle. With no fault, three machines led next to nothing at the start, and their fellows led up to 143 groups in place of 83.
3. **The budget.** While it drafted, every leading machine ran 0.7 to 1.1 cores of jobs, which is the floor of `RepairBudget`. So 526 core-seconds of jobs take 25 s, whatever is idle. Threads also waited for a core about as long as they ran, so the work comes in bursts.
   [A budget by the machine's load](patches/budget-by-machine-load.patch) showed no gain in one noisy run.
4. **The switch is not paced.** All partitions publish within six seconds, and those have the worst latency by far.
5. **Leaders never settle.** With no fault, 1,040 moved in the four minutes from the order on. Even with no traffic, one machine's 80 went back and forth every few seconds.

Corrections left at about 7,000 a second with no fault, and 3,700 after the fault. What bounds them was not measured: all their receivers ran on one machine.

## On one machine

`night --history 0 --no-references --warm-up 20`, on 32 cores that ran nothing else, three pairs in turns, all right.

| | 44460707 | 4ce618cff |
|---|---|---|
| `repair_s` | 5.1, 4.5, 6.5 | 3.8, 4.7, 4.5 |
| Live p99 during, ms | 124, 84, 136 | 85, 114, 103 |
| `extra_cpu_us` | 122, 120, 137 | 148, 138, 175 |
| Cores computing; on disk; idle | 23; 0.6; 8.5 | 24.5; 0.7; 6 |

By the same count its limit is 2.6 s, so the quiet night is within twice the limit, and needs no work. The brief's night through restarts has no such table yet, and has run only on one crowded machine.

## What follows from it

The machines mostly wait, so the next changes are to how they coordinate, and not to the cost of an action. In the order of their worth: the coordinator's work should follow what has changed,
leaders should be shared by what each machine can do, a repair should use what live writes leave idle, and the switch should be paced. None of them was made when this table was.
