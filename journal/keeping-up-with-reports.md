# Keeping up with reports

[At 2,000 partitions](where-the-time-goes.md) the coordinator was 10 to 16 s behind, at the start and at the end of a repair, and took up to 525 healthy partitions for absent.

## The trace

One number paced both sides: the gap between a partition's reports, which was also the pause between steps. It was 100 µs for each partition that was not idle **and had drafted something**.
At the start none has, and at the end few are left. The gap was then near 0, while all 2,000 reported up to 100 times a second, or ten times once idle.

A step went through every pair of partitions and made a directive for each. Its pause counted from its start, so a slow one was followed by the next, with 10 ms for reading between them.
Reports were decoded in the order of arrival. So were the nodes' words that their leaders were there, which then seemed over 0.6 s apart.

`ManyReportsTest` has a real coordinator behind a queue, and stand-ins for partitions with 19 peers each. A repair lasts two or three seconds of fake time there. For each second of it, in one run each:

| | Messages read | Directives | Allocated, MB | CPU, s |
|---|---|---|---|---|
| 2,000 partitions, before | 69,900 | 18,300 | 1,347 | 2.6 |
| After | 13,500 | 9,800 | 232 | 0.9 |
| 10,000, before | 381,000 | 56,900 | 4,689 | 4.9 |
| After | 25,100 | 18,400 | 414 | 1.0 |

The CPU is that of cold code on a crowded machine. Over 1 it cannot keep up.

**A wrong start.** The first stand-ins had drafted something from their first report on, and all ended together. With those, the old code did as well at 2,000 as the new. Only a slow start and a tail showed the fault.
A real cluster of 2,000 partitions did not start on one machine, for lack of open files.

## The design

| Rule | Why |
|---|---|
| The gap counts every partition at work, or that has just been, and goes up to 1 s. A partition hears at once if it has doubled | About 10,000 reports a second, up to 10,000 partitions |
| A report stays encoded until the next step, and a newer one replaces it. A node does the same with the line that says that nothing has changed. An idle partition sends only that line | Being late adds no work |
| A step waits until all that had arrived before the last one has been read | Steps cannot crowd reading out, whatever they cost |
| Silence is measured by the arrival of what has been read. The host says how long its oldest message has waited | A backlog is no outage, and a lost node is still found behind one |
| A directive is made only for a new report, news for all, or a repeat. The frontier goes out once a gap | It was half of the samples |
| The frontier looks only at pairs with packets outstanding, and a directive names only those | It was a fifth |
| The pause between steps is 20 µs for each touched partition, and no longer the gap | A step still passes over all partitions, so its share of the thread is fixed |

With one rule taken out at a time, on the first stand-ins, for each second:

| At 10,000 partitions | Messages | Directives | Allocated, MB |
|---|---|---|---|
| All rules | 31,900 | 23,900 | 506 |
| The gap ends at 150 ms, as before | 91,000 | 56,900 | 1,198 |
| A directive is made for each partition in each step | 39,800 | 56,900 | 809 |
| The frontier looks at every pair | 31,900 | 23,900 | 575 |

Replacing and the rule for steps gain nothing while it keeps up, and were not measured alone.

**What the long gap costs.** At 10,000 busy partitions the frontier is a second old, so the seal began 0.9 s later than it would for a coordinator that took no time.

## Round trips

From the order to `done` there are five in a row. Each has a commit at both ends.

| The coordinator says | And waits for | Waits for the gap |
|---|---|---|
| The block and the rulings | Each partition's confirmation | No longer |
| Nothing | The frontier to pass the order, and to come near the present | Once, where it was up to five times |
| Drafts may become history | None to be staging | Once |
| The seal | Each to rest | No longer |
| It is final | Each to have switched | No longer |

None can go, since each is a promise that the next relies on. But a report that ends a partition's part in one now leaves at once. With 1,000 real partitions in memory, all damaged, the seal began after 33 ms and not 153, and lasted 39 ms and not 239.

The frontier counted as near within 0.2 s of the furthest clock, and otherwise got four more rounds. With a gap of 0.2 s it never was. Two gaps are now allowed for. That was argued, and not measured alone.

## On 24 machines

One checked run with no fault, beside one of 4ce618cff. It had other work in it too. It lacked the two changes below, and rest under the seal still waited for the gap.

| | 4ce618cff | 4df626eaf |
|---|---|---|
| `repair_s` | 66 | 44 |
| `blocked_s` | 1.5 in an earlier run | 0.3 |
| Polls that listed healthy partitions as absent | 11 of 28 in an earlier run | None of 21 |
| The longest refusal, leaving out requests that their handlers reject, s | 5.0 | 1.1 |

From the last draft to the switch took about a second. A second run, of 74d1cc557, also had no absent partition in 21 polls, and blocked in 0.9 s.

The coordinator took about half a core during the repair. Its profile showed two more things:

- Each report with a part of a question's list had all other parts added up again. For 10,000 parts that allocated 439 MB, and now under 20.
- With no repair it took a fifth of a core, mostly in steps. Those now come every 50 µs for each partition, and not every 20.

**Status.** An answer about the repair was under 5% of the coordinator's samples, at about four a second, and other threads encode it. It has a tally for each partition, and took 0.2 to 0.5 s to arrive. One took 3.1 s as the switch began, which was not traced.

## Many orders

[N5105](bugs/N5105-answers-of-a-fleet-starve-repairs.md) was the same lag, from a long queue of repairs in place of many partitions.

## Not kept

| Option | |
|---|---|
| A frontier that is updated with each report, in a heap | Argued. While a repair runs every low mark moves in each gap, so it saves nothing then. And the outage's rounds need frontiers of other sets |
| Nodes fold their partitions' reports into one | Argued. Peers are on other nodes, so the pairs would not shrink |
| Store all reports from the first absence on, and not from the end of it | Tried on `SteadyRestartsTest`, with restarts of 6 to 10 s and 24 seeds. Shops that declare nothing took 24.6 s and not 26.3, and the others 8.4 either way. In a large outage it would log every report three times a second |

The new pacing changes nothing under steady restarts: the same test's 48 runs took 13.8 and 4.7 s on average, before and after.

## Open

- A message that the coordinator's node has no room for, or that is held up before its queue, counts as lost. Nothing proves that a silent node had sent nothing.
- Outage rounds were not counted at this size.
