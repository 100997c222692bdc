# Leaders that settle

## The problem (K432)

At 2,000 partitions on 24 virtual machines, 4ce618cff moved 375 leaders in a repair with no fault, and 80 went back and forth on idle machines.
Two machines had given up all their leaders as slow. When a zone was then lost, the one fellow of each led all 250 groups, and drafted for 34 s longer than the median.

Each replica decided alone, and knew two answers: leave a slow node, or go back to the preferred one. So:

- A node was all or nothing. With no leaders it looked well, and got them all back.
- Nothing counted leaders. Elections gave a lost zone's groups mostly to one survivor (167 to 83), and there they stayed.
- A leader that was only near its thread's limit handed over too, since that warning was a problem like any other. That also ended the warning.

## The rule

**A node says what it can carry** (`Capacity`), in thirds of its share. That falls at once, and rises only after a calm: 15 s at first, and four times as long after each relapse. With no traffic two minutes are always enough. When a fellow dies, it rises without a wait.

**Leaders go downhill** (`LeaderShares`). A node's level is its leaders over its capacity, less the groups that prefer it. A move has to gain more than two, and the preferred node counts as four lower.
So each move lowers one sum, and moves end while capacities stay. A cluster file that prefers one node for everything is still obeyed.

| A leader | Goes |
|---|---|
| Is idle, or is under 20 s old and could as well have been won by that fellow, or is on the slower node | After 2 s: eight, and then twice as many each second |
| Is busy | After 5 s: one, and then twice as many each second |
| Is on a node that repairs | After 60 s, the same. A move costs its work in memory |

## Options

| Option | Why, or why not |
|---|---|
| A target for each group, by a weighted hash | It needs no counts, and cannot overshoot. But half of those that an election has just placed would move again, even with two groups a node. Not built |
| Share by idle time | A repair uses what is idle, so it would move leaders to whoever had finished. Not built |
| Hand unbegun partitions of a repair to idle fellows | Two slow machines once drafted for 10 s after all others. But a node's partitions advance together, so none is unbegun, and none says how much it has left. A move in a switch cost 6 s. Not built |
| Spread the elections themselves | In a busy group the follower that is not spared wins, whatever the order. Levelling costs about 40 more moves a set, of leaders that are still cold. Not built |

## Wrong guesses

**That steal measures a machine's speed.** The first rule gave a machine that was at most a quarter idle two thirds at 25% of steal, one third at 40% and none at 60%.
The whole peak season on 4df626eaf then took 44 s (57 on 4ce618cff, with other changes too), and 800 leaders moved in the minute before the order. Two machines led nothing, and their fellows led up to 149.
Steal came and went within 10 to 20 s, on any machine. One lost 52% before the repair and 5% in it, and was then 70% idle. It is mostly the delay of wake-ups.

So steal now counts only on a machine that is nearly full, and pauses that it explains count for nothing.

**That full means 5% idle.** With that limit (74d1cc557) the shares were even and still, 90% of the machines had drafted after 20 s, and the repair took 42.8 s. But one machine lost 42 to 54% while it was 7 to 12% idle.
It kept its leaders, drafted until 30 s, and raised the live p99 from 239 to 778 ms. It then gave up 29 in the switch, the worst moment. [An earlier one that was 11% idle](failures-by-node.md#a-slow-node-beside-a-lost-zone) had left 69,000 writes unserved.
So the limit is 15%. Replayed over that run's seconds, it finds the two slow machines for 52 and 32 s, and two others for 9 and 2 s. And no leader moves in a switch, for up to 15 s, unless its node is sick.

The model (`ModelMachines`, with the real meters and rules) found three more before any run:

| It showed | Change |
|---|---|
| When all disks turned slow together, 157 leaders moved, since each node knew of itself first | A sign has to last two rounds, and a node tells its latest write time |
| Two survivors that could not carry the load passed it to and fro: 9,500 moves in ten minutes | The last third goes only beside a fellow with its full capacity |
| Two machines that slowed down together first gave leaders to each other | A node waits 2 s after its capacity falls |

## Measured

`LeadersSettleTest` bounds these, for three machines with 250 groups. The old rule was not run in the model.

| Case | Moves | Ends at |
|---|---|---|
| A zone is lost in a repair | At most 42, within 8 s | 125 each, within 3 |
| It returns | None for a minute of repair, and then 84 | Each at its preferred node |
| A disk is slow for 4 s in each 12, for ten minutes | 84 to 90 | It leads none |
| A machine runs half the time | 84, within 5 s | It leads none |

Six real nodes in three zones, with 123 groups under light load on crowded cores, one run: after a zone was killed the survivors led 25, 37, 20 and 41, and 4 s later 30, 32, 29 and 32, by 14 moves.
Its 41 groups went back by 47 moves. No write took over 0.9 s from the kill on.

A fault run with slow syncs and about 600 partitions gave no verdict. It acknowledged its 300 writes a second through 14 slow disks and a kill. But `Health` asks every node once for each group, and one pass outlasted its three minutes.
Each of the 37 groups that it reported as hung had a leader and two followers by then. The stores were not checked.

## What it costs

- A node that runs half the time loses its leaders about a second later: 4.7 and 5.8 s in two faults, and 11.3 s just after a fellow had been slow.
- One that was slow twice within an hour waits a minute for them, and longer each time.
- Leaders are counted, not weighed. A machine with the hot partitions can still be the last.
