# The limits of the quicker system

## The questions for many machines

One machine of 32 cores can carry neither 2,000 partitions at 100,000 writes a second, nor a real restart of a node with 250 replicas beside 23 others.

1. **Do the repair and its corrections end through a rolling restart of the whole peak season?** In 0.7.0 no search of open decisions ended in ten minutes there (K431). Searches are now stored, and no run at that size has had a restart.
2. **What breaks at twice the peak rate, and does it recover by itself?** The machines are half busy at 100,000 writes a second, so this fills them before the repair begins.
3. **What breaks with 1,000 replicas on a machine,** as 10,000 partitions on 30 machines would have? We wanted all 10,000, but the loader opens eight files for each partition, and those machines allow a process 20,000. So the peak season's 2,000 go on six machines.

The first two take the peak season's 24 machines and four senders. The histories are loaded first, on three machines, which also check the runs after the others are given back.

## The answers

Each row is one run of 93ae25d12, on virtual machines of 8 cores with TLS. 0.7.0 was not run.

| Limit | What broke first | Did it recover? | The check |
|---|---|---|---|
| The peak season through a rolling restart. A node began to restart every 10 s from the order on, and each took 15 to 57 s, so up to five were restarting at once | [Writes waited for up to 30 s](bugs/N6104-a-rolling-restart-overwhelms-the-last-node.md), twice. The longest refusal was 8.0 s | Yes. The repair took 102 s, and its last correction left after 245 s, while the last nodes still restarted. No write was unserved | Right, of 53 million actions |
| The peak season at 200,000 writes a second | Nothing. Live p99 was 86 ms before the repair and 303 in it, and the longest refusal 1.4 s | The repair took 61 s, and its corrections 147 | Right, of 59 million actions |
| 1,000 replicas a machine, with four times the peak season's closure on each | With no fault, [elections that did not end](bugs/N6103-elections-behind-a-backlog.md) on three of six machines. Groups had no leader for up to 27 s. Five minutes in, replicas failed for [lack of open files](bugs/N6105-open-files-grow-with-the-data.md) | No. We gave up after 12 minutes, with 99.9% drafted | None |

So the first two hold, and the third found two bugs. The fixes of the elections and the restarts were tried on three machines at a time, unchecked, since a storm needs a full machine of 8 cores and TLS.

### 800 replicas a machine, and one paused twice for 3 s

`peak-season --regions 16 --scale 11.6 --rate 10000`. The two ran side by side on different machines, once each.

| | 93ae25d12 | With the fixes |
|---|---|---|
| The longest write after each pause, s | 31.6; 32.6 | 2.5; 2.7 |
| Changes of leader that left a group without one for over 1 s | 1,595 | 31 |
| Storms with no pause before them | Three, of 28 to 41 s | None |
| `repair_s` | 232 | 147 |
| The longest refusal, s | 16.0 | 15.0 |

The refusal is the switch, which takes 37 s on machines with so many leaders. It is not mended. The changes were not run one by one.

### An eighth of the peak season, through a rolling restart

Each node restarts as soon as the one before it is ready.

| | `repair_s` | Live p99 in it, ms | The longest write, s |
|---|---|---|---|
| 93ae25d12 | 68 | 1,499 | 4.6; 6.1 in an earlier run, with a profiler |
| Practice is the node's | 55 | 1,565 | 5.2 |
| And leaders go to a young node one by one, two runs | 36; 41 | 1,073; 696 | 5.6; 3.7 |

The repair is quicker, and the worst write is not. The 30 s of the whole size did not show at this one, so only a whole run can say whether they are gone.

## On one machine

An outside check, by a model, tried these on 8faa303a8, on crowded cores. No run lost a saved write or ended with a wrong value. Small disks were in memory.

| Limit | Size | What broke first | Did it recover? |
|---|---|---|---|
| Disks filled on one to three nodes, with kills | 15,800 orders, 4 repairs | Replicas stop. The longest write took 33 s | Yes, once there was room |
| One service's disks low in a repair | 36 MB of 600 | Other services refused writes (N6401, fixed) | Only with room |
| A node returns to a tight disk | Snapshots of 78 MB | It fetched one for ever (N6403, fixed) | No |
| A plan uses the disks up, and is discarded | 150,000 orders | Writes were `overloaded` | After 35 s, and they came and went around the reserve |
| A zone of three nodes in nine is lost, twice | 150 partitions | Nothing. The longest write took 2.9 s | Yes |
| A closure larger than the heap, with a kill every 15 s | 2.1 million actions, 256 MB | Nothing. It took 166 s | Yes |
| Amendments in one file, with kills | A million | Nothing | Yes |
| Revoked names, in 48 partitions | 280,000 | After a kill of all nodes, the first write took 81 s | Yes |
| Calls to an absent service | 3,000 of 250 KB | Its callers' heaps (N6402, fixed) | Once they were started again |
| A repair of large effects | 2,000 of 200 KB | Every node's heap (N6404, fixed) | Not watched to the end |

With 160,000 names that first write took 33 s. A fifth to a third of two nodes' samples were then in loading the names, for new leaders and for practice. We went no further.
