# A quicker peak season

[The table of 0.7.0](where-the-time-goes.md) shows machines that mostly wait. This is the account of what was changed, and of the runs on many machines.

## The questions for many machines

1. **What does a live write wait for during the switch, and what fills the check's memory?** Both show only with 250 replicas and 4,000 writes a second on each machine, and with a real network between them.
   One machine of 32 cores cannot carry three such nodes beside other work. The smallest cluster is a quarter of the peak season: six machines of 8 cores, and one that loads, sends and checks.
2. **Are the refusals of the brief's night through restarts the design's, or those of one crowded machine?** The same six machines can carry its 153 processes.
3. **Do the changes bring the whole peak season within twice its limit, with no fault and with a lost zone, and what is the next bottleneck?** The coordinator's lag showed only at 2,000 partitions.
   That takes 24 machines and four senders, which are held only for the runs. The release and the new build take turns on them.

## The answer

**The repair takes 30 s with no fault, against 66 for 0.7.0 on the same machines. With a lost zone it takes 40 s, where 0.7.0 took 92 on others.** Both are within twice the limit. Live latency misses its targets, by far with the lost zone.
Each figure is one run. The machines were virtual, with TLS through tunnels on their own cores, and their hosts withheld 0 to 65% of a machine's time, differently in each run. So differences of a few seconds show nothing.

    unpick lab bench peak-season --warm-up 60 --node-memory 12g --senders 4 --hosts ... --zones a,b,c [--faults]

## The runs

All are on the same 24 machines of 8 cores, in the order A, 0.7.0, B, B with the fault, C, C with the fault. The fault cut the coordinator's zone off, killed its nodes 15 s later, and started them after another minute.

| | Target | 0.7.0 | A: 4df626eaf | B: 74d1cc557 | C: f8673d6d2 | B, fault at 21 s | C, fault at 10 s |
|---|---|---|---|---|---|---|---|
| The check | | **1 needless decision** | Right | **Ran out of heap** | Right | Right | Right |
| `repair_s` | 30; 46 | 65.8 | 44.2 | 42.8 | **29.9** | 38.1 | **39.8** |
| `blocked_s` | 1 | 1.3 | 0.9 | 1.5 | 1.5 | 2.4 | 2.3 |
| `drained_s` | 155; 287 | 622 | 232 | 131 | 96 | 175 | 125 |
| Drafting: half, 90% and all of the machines had finished after, s | | 23, 33, 41 | 21, 35, 35 | 16, 20, 30 | 15, 19, 23 | Not known | 15, 24, 24 |
| Publishing, likewise | | 55, 65, 65 | 43, 43, 45 | 36, 40, 42 | 29, 29, 31 | Not known | 36, 36, 39 |
| Live p50 and p99 before, ms | | 12; 63 | 13; 55 | 13; 151 | 13; 82 | 11; 131 | 12; 70 |
| Live p99 during, ms | 250; 500 | 385 | 239 | 778 | 258 | 635 | 1,131 |
| The same in the switch's worst second | 500 | 1,933 | 514 | 2,588 | 708 | 1,122 | 1,892 |
| Longest refusal, s | 3 | 5.0 | 25.8 | 6.2 | 1.2 | 3.7 | 4.6 |
| Leaders that moved in the repair, with no fault | | About 1,050 | About 110 | 84 | 4 | | |

The phases are as the coordinator showed them every 2 s. In the runs with a fault, our watcher asked a node of the lost zone. The last column's are from the jobs' CPU, to 3 s.
The fault in B came late, by our slowness, when most was drafted. No run had a rolling restart. 0.7.0's needless decision is a mail's `outcome-unknown`, though no node had failed.

**The limit** is the repair's CPU over the cores that live traffic leaves idle: [17 s, and 23 with a zone gone](where-the-time-goes.md). Counted from C itself, 142 µs an action over 36% of 192 cores, it is 21 s.

| Share of the machines' time, until 90% had drafted | 0.7.0 | C |
|---|---|---|
| Computing: the node's threads (37% before the repair) | 46% | 56% |
| Sending, and all else outside the node | 11% | 11% |
| Waiting for the disk | 2% | 2% |
| Withheld by the host | 6% | 7% |
| Idle | 35% | 24% |

## What each change gained

The changes landed side by side, so the runs separate them only by phase.

| Change | What it gained, and where that was seen |
|---|---|
| [The coordinator keeps up](keeping-up-with-reports.md) | From the last machine's draft to `done` took 24 s in 0.7.0, and 8 in A, which is the switch itself. No run without a fault showed a healthy partition as absent |
| [Jobs use spare time](spare-time.md) | Machines with an even share of leaders drafted in 12 to 15 s in A. Alone, on one machine, it took a repair from 23.8 to 17.0 s |
| [Awaited keys switch first](spare-time.md) | The switch's worst second fell from 1,933 to 514 ms in A |
| [Leaders settle](leaders-settle.md) | Two wrong rules came first. A's took leaders from machines whose time was withheld only while they idled, and their fellows made a tail of 20 s. B's left a full machine all its leaders, and then moved 84 in the switch. C's tail is 8 s |
| [Stored reviews](stored-reviews.md) | From `done` to the last correction took 188 s in A, 88 in B and 66 in C. In A the voids waited 100 s for the review, and the mails 150 s |
| Rejecting at once what fails either way | A fix after 0.7.0 had such requests wait for the switch: 25.8 s in A, and 0.07 in C |

## What stands in the way

- **The last machines are slower.** In C the last had a quarter of its time withheld and 9% idle, while most of its fellows had finished 8 s before. A repair's work cannot pass to a fellow without its leader.
- **The switch takes 6 s,** with a third of the machines idle, and 12 s with a zone gone. What it waits for is not traced.
- **Live writes have nothing to spare.** The first four seconds have a p99 of about 400 ms, while the compiler is busy. With a zone gone, the failover and the switch each have seconds of 1,000 to 2,800 ms.
- Blocking takes over 1 s in most runs, as the command sees it. The coordinator had heard from all after 0.3 to 1.0 s.

## The night through restarts

**It is the design, and not the crowding.** The shape `fleet` ran on those 24 machines with 4df626eaf, a third idle. A script killed a random service's leader each second, the coordinator's every fifth time, and a whole service every 3 s.
The benchmark's own killer cannot reach other machines, and aims at the partitions with most left, so this is milder.

The run was right, in 28.9 s. 99% was drafted after 6 s. A restarted service was silent for 6 to 10 s, and each silence held up the next step, so nothing was published until second 19. Writes were refused for up to 10.9 s, and rejected ones for 16.
The targets of 15 and 5 s are missed. [Two changes to the seal](refusals-amid-restarts.md) came afterwards, and have had no such run.

On six machines the fleet at first [never started](bugs/N6101-a-fleet-with-tls-never-starts.md). Once it did, the repair took 148 s on cores that were 75 to 95% busy, writes were refused for 107 s, and 40,591 were not served. The checks found nothing wrong.
That script also aimed at the laggards, and asked for the status 18 times a second, which was much of the load. Each restart there costs hundreds of TLS handshakes of 10 ms.

## A quarter, and the check

416e0ee6b took 41 s at a quarter of the size, on six machines, and was right. Its coordinator was not behind, which showed that the tail and the budget were bottlenecks by themselves.

The check now gives the oracle half of its heap, and spills the rest to disk as `verify` does. With `-Xmx21g` and `MALLOC_ARENA_MAX=4`, that of 43 million actions held 25 GB. 0.7.0's also ended with those two settings and its stand-ins stopped, so they may be all that was needed.
It takes 10 minutes, and 6 or more further minutes to replay in serial order each repair whose revisions a follow-up has replaced.
**B's check still ran out of heap,** after an hour. It had six such repairs to replay, four at once, and each takes the whole allowance. So B is only a guide. Follow-ups have since become fewer, and the check is not mended.
