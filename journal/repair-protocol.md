# The repair protocol

## Problem

Undo one agent across 50 services while they take writes, with some of them always restarting, so that each
compensation happens once and no status goes back.

## Options

| Option | Why not |
|---|---|
| Aire: repair in place, send repair messages, converge | A request can be repaired many times, and each time is visible. A mail would be corrected twice, and a status would go back. |
| Shuttle, Warp: replay on a branch, then switch | The switch stops the world (46 s in Shuttle's thesis), and needs all 50 services up at one moment. |
| One process that replays everybody's closure | It needs every service's history in one place, and one machine's speed. |
| Time Warp: draft privately, publish below a global frontier | Chosen. |

These were argued, not built. The chosen one came with a small executable model, in which 1,000 of 1,000 random repairs
matched a serial replay.

## What we changed from the model, and why

**Drafts are ordinary replicated state.** We first wanted them in memory only, recomputed after a failover, since that
saves about ten store writes an action. It fails on one case: B publishes a draft that depends on A's unpublished draft,
A's leader dies, and the new leader's handler (not deterministic, or a newer jar) computes something else. Nothing can then
be taken back. With drafts in the log, the case does not exist, a follower needs no repair code at all, and "drafts spill to
disk" is free. The price is in [night-speed.md](night-speed.md).

**Cursors instead of queueing every reader.** The model queues all readers of a changed cell, which is quadratic for a
counter with many bad adds and many guards, and makes the queue as long as the closure. Here a changed cell queues only its next
reader, with a cursor that moves on after the visit. Cursors at the same stop merge. The same mechanism sweeps a revoked
principal's requests and a remote cell's readers.

**Notices carry values and intervals.** The model's notice makes each reader ask. That is two more commits for each of
200,000 readers. Our notice says "from this position to that one, the value is v", and the receiver keeps a step function.
The interval ends at the sender's clock, not at infinity: a later live set would otherwise end it without anybody being told.
Later readers are warned when they read, and ask. Counters vary within an interval, so their readers ask too.

**No serial numbers on receipts.** The model compares a change serial to know if a receipt is stale. With 90,000 changed
rows in one table, that serial moves so fast that every receipt looks stale. We keep the notices themselves for the epoch's
life and compare values, and a receipt carries only the last epoch that its source knew to be done.

**A clock lease.** "Read points come from committed clock values" has a trap. A partition that has been quiet for hours would give
an hours-old read point. A repair that then creates a call to it, dated in between, would not reach that reader, and
the oracle would agree with the wrong answer. So reads move the clock to the wall, under a ceiling that is committed 250 ms ahead.

**Replay-only calls are ordered breadth first.** Depth first, as in the model, breaks the order of calls to one key when a
call comes back to its parent's partition: the grandchild would overtake its uncle. The suffix is (distance, path), and
depends only on recorded positions, so a late amendment never moves another action.

**Several plans, one publisher.** A second revocation has to show its plan while the first is being read, so a partition
holds a workspace for each epoch. Applying one drops the others, which are redrafted under new epochs.

**The horizon is global.** With each partition pinning its own history, a decision that is 40 days old in one service would
reach descendants that another had already expired.
