# Failures are found by node

A killed node cost writes 0.35 s, and a silent one 1 to 2 s. A slow one kept its leaders for good. These figures are from 44460707: six nodes in three zones on
eight busy cores, with 60 partitions and 1,500 writes a second. They are in ms.

| Fault | Times | New leaders, median | Longest plain write | With a look-up |
|---|---|---|---|---|
| Kill a node, in a repair | 1 | 172 | 353 | 271 |
| Stop a node | 1 | 829 | 1,084 | 2,244 |
| Stop a zone | 4 | 750 to 810 | 1,115 to 1,586 | 1,607 to 2,029 |
| Cut a zone off, in a repair | 1 | 1,048 | 2,020 | 1,833 |
| Stop a zone, with a spike that gave a node up after 300 ms | 3 | 300 to 324 | 619 to 860 | 519 to 820 |
| A node runs half the time | 1 | Hardly any | 642 | 497 |
| Each sync takes 50 ms more | 4 | Hardly any | 230 to 603 | 158 to 507 |

## A silent node

Each group waited 0.8 s for its own leader. A look-up's sender then waited up to a second more, for a receipt from the silent node. The spike halved that, but
G1 once paused a full node for 360 ms, which would have moved all its leaders.

`Pulse` counts any byte on any lane, pings a peer that has been quiet for 100 ms, and gives it up after 450. One that has lately paused for over 300 ms gets
half as long again as that pause, up to the groups' own 0.8 s. The elections hear of it as of a closed connection, so a majority must still agree.
A request to that node fails at once as undelivered, unless a third node can reach it. So routing treats it as dead, and needed no new case.

| Option | Outcome |
|---|---|
| The spike's way, in which guesses at leaders pass over silent nodes | By reading: it never uses a detour, so one broken link would cut a live leader off |
| Give up forwarded commands too | Not done. A pause of half a second would leave their outcomes unknown |
| Send forwarded reads, and writes with a key, to the next leader | Done later (`RouterTest`). The key settles the doubt. A refusal that comes before the key is looked at is reported as an unknown outcome, as in the client. Other commands wait up to 3 s |
| Tell a pause from a dead machine by the kernel's acknowledgements | Not built. A frozen process acknowledges too, and so does a proxy |
| Pulses where nodes share cores | Not done. Threads there wait five times as long as they run, and 150 nodes would ping each other |

## A slow node

`PauseMeter` wanted 60% of three seconds in a row, and `SlowDisk` writes of 300 ms for ten seconds.

- **Pauses.** Lateness past a fifth of the time now adds up to a debt, and 0.6 s of it makes a node slow. One pause counts for 0.4 s at most. That replaced the rounds and their two counters.
  With naps of 25 ms, a node that was stopped for 50 ms in each 100 looked only a quarter late, so a nap is now 10 ms.
  On a machine with four runnable threads a core, that then found a healthy node slow. So waits under 20 ms do not count, and most of a group must be quick, not just one.
- **Disks.** Nodes tell each other their quickest write of the last two seconds. A mean would follow the load, but only a slow disk makes every write slow.
  `SlowDisk` stays, for a disk that stalls now and then.
- **Going back.** Busy leaders wait for the first round of the returning node's drill, and then go in a window that doubles each second. A fixed pace would take minutes for 300 groups.

In one fault run on eight busy cores, with repairs under way, another node led after 2.4 and 4.2 s of running half the time, and after 3.7 s of slow syncs. The run was right.

With the rule as it now is, a second run had eleven such faults that took effect. Running half the time took 2.5 to 4.3 s in four, and 9.5 s in one. That came a second after a fellow had been slow,
which then does not count as quick for some seconds. Slow syncs took 2.4 to 4.0 s in six.

One small run of `lab bench zone` on the same cores (a twentieth of the night, 500 writes a second) had a longest write of 901 ms, and none unserved. **No run of the old build stood beside it, and
none was at full size.**

Later, on eight busy cores, one run each and both right: `zone --scale 0.1 --rate 3000 --partitions 3` had a longest write of 901 ms again, and none unserved.
`failover --rate 10000`, with a p99 of 230 ms before any fault, had longest writes of 1,466 and 254 ms after its two kills, and 473 and 420 ms in planned restarts. Elections took 25 to 110 ms, so the rest of the first was probably a cold leader with a backlog.

## A slow node beside a lost zone

The whole peak season left 69,316 writes unserved. Seven of its eight sets of three nodes failed over and served. In the eighth, one node was lost, and another's host withheld 52% of the CPU time that it wanted.
That one came to lead about 166 groups, and was so full that its heartbeats were late. The third led 84 and was 76% idle, since each of its commits needed the full one.

| Found | Change |
|---|---|
| A node was slow only beside most of a group's members. With one of three lost, that could never be | It is compared with the fellows that it hears |
| Steal comes in short slices, which `PauseMeter` hardly counts. Half a minute before the fault the node seems to have lost its leaders, and got them back | `StealMeter` reads the kernel's count. It takes the share of the time wanted, not of all time, which would fall as soon as the leaders had left |
| A slow node could win the lost node's groups | It counts as the youngest, so it stands last and is the follower that is spared |

The limits of 40% and 25% are a judgement from that one run. Two nodes that lost 35% and 43% went on serving, and the first would keep its leaders.

Three nodes with 121 groups and 5,000 writes a second, on eight busy cores, one of them killed. One run each:

| The second node | Its leaders |
|---|---|
| Runs half the time | All 62 had left within 4 s |
| Shares one core with 30 busy loops | It fell behind as in the large run, and the third served 2,000 writes a second at a p99 of 3.6 s. All 40 had left after 18 s, and then all writes were served at 95 ms |
| Shares one core with two | They stayed, and writes had a p99 of 0.3 s |

Later the machine was so full that both nodes paused. All leaders then went from one to the other and back, since whichever led nothing looked quick. The same could follow a failover that gave one healthy node too many.
So beside one last fellow, a node that pauses now keeps its own groups for 15 s more, and the first two rows would take that much longer for those. Steal does not depend on the load, and moves them all at once.

The 18 s are probably the starved node's surveys, which time out after a second. [A handover without one](patches/hand-over-without-a-survey.patch) took 8, 14 and 22 s in three of six runs on that full machine, and 24 s or more in the rest. That shows nothing, so it was not kept.

On 24 idle machines that rule moved leaders without end, so a machine must now also be [at most a quarter idle](peak-season-whole.md#the-second-run).

Steal itself cannot be made here, so only `PacesTest` has it, with that run's counts. **A wrong guess** was that the idle node had lost its leaders too.

## Where the targets stand

On 32 cores, unless the row says otherwise. Every run was right, and left no write unserved.

| Target | Commit, runs | Measured | |
|---|---|---|---|
| `zone`: the longest write, 1,000 ms | 40e47dcc1, 1 | 1,073 ms. A run on a contended host had the same figure, so a timer may set it. Not traced | Missed |
| `failover` at 80% of the peak, 165,000 a second: the longest write, 500 ms | 40e47dcc1, 1 | 377 and 799 ms after two kills, and 444 and 448 in planned restarts. On a contended host an earlier build had up to 1,761 and 6,259 | Missed |
| A node that runs half the time loses its leaders in 5 s | Eight busy cores, above | 2.5 to 4.3 s in four faults, and 9.5 s in one. `PauseMeterTest` and `BalancerTest` bound the rule's two parts | Met, unless a fellow has just been slow or is down |
| So does one whose syncs take 50 ms | The same | 2.4 to 4.0 s in six. `PacesTest` has the rule | Met |
| The fleet under kills: a repair in 15 s | dc92c751e, 3 | 25 to 27.5 s | Missed |
| Its longest refusal, 5 s; p99 with a majority, 0.7 s; least second, 0.8 | The same | 11 to 15 s; 2.0 to 3.1 s; 0.50 to 0.59 | Missed |

[The fleet's bound](cheaper-restarts.md#the-roofline) is the time that a service takes to come back on a full machine. Nothing more was tried for it.
