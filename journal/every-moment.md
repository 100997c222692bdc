# Judging every moment of a repair

## Problem

An agent created a row, and a later handler did `if (!exists) insert` and set a note. The repair published oldest first, so the row
read as absent between the two, for 6 s on a real cluster. Every check passed. Four shapes with quadratic or unbounded work passed too.

## Why the checks missed it

- The oracle judged the moment that a repair was done, and the docs allowed "a half-repaired state" before that.
- The simulator's handlers made the shape all along: the new checker failed 91 of the first 586 seeds of the old engine, with no change to them.
- The fault runs read only registers that no repair touches.
- Nothing counted work. A seed has four lines to a key and about 300 actions, where a square looks like a line.

## Which values are outside the closure

| Definition | Result |
|---|---|
| No revised action writes the cell, as the oracle has it at the end | Misses the fault: an insert writes every cell, the note too |
| The value is the same before and after the repair | Too strict, on paper: a key may be published twice, with 3, 5 and then 3 again from a late call |
| The histories before and after agree on it at every position since it was last set | Chosen |

The third holds for any state that is the repaired history up to a position and the recorded one after it, provided that the rest is
consistent with that start. So it assumes no order of publishing. To look for false alarms, a throwaway patch made the old engine publish a
whole partition in one step: 0 of 1,500 seeds failed.

Two mistakes on the way. A receipt for a missing row covers only its existence, so the first version would have let a read of a vanished row pass. And
the directed test first read after each commit, and passed on the old engine. It now reads more often than the leader takes a turn.

In a fault run of 36 s on the old engine, 1,021 reads of rows under repair found nothing: Tidewell's traffic did not show the shape. A planted
fault that hides rows under repair gave 272 wrong reads.

## Counting work

A bound on each ordinary seed would need a constant that covers every failover and redraft, and no closure there is large enough to exceed it. So one seed
in 20 plays its application three more times in calm weather, and compares the work for each unit of the closure. It adds a queue, a shared total, a chain of look-ups or a hot counter.

| On the old engine | Small | Large |
|---|---|---|
| Seed 22, a queue, 100 and 800 steps: store reads and handler entries | 10,367 | 512,480 |
| Queue of 250 and 1,000 | 204,280 | 3,097,771 |
| 10 and 100 scans behind 1,000 revoked rows | 44,590 | 410,536 |
| Largest log entry, for a purge of 90 texts that the agent had blanked | | 22.8 MB |
| Log bytes of the first repair of one action of 1 MB, and of a later one | 4.0 MB | 7.0 MB |

Without the queue, growth runs for 15% of 1,500 seeds raised no alarm. A store cannot see a walk over what is already in memory, so the queue's test also compares allocation.

## The live queue

The same count could not see that a *live* scan for a queue's head was quadratic: the store in memory has no marks for deleted rows, and the one on disk keeps them until it compacts.
A leader now remembers, for each of its 4,096 latest scanned keys, the stretch that it last found empty. CPU to drain a queue through `Rows` on a disk store, one run each on a busy machine:

| Rows | Before | After |
|---|---|---|
| 2,500 | 1,734 ms | 27 ms |
| 5,000 | 8,529 ms | 47 ms |
| 10,000 | 37,260 ms | 99 ms |
