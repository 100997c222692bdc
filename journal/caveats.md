# The caveats, reread

Each warning, limit and safety option in the README, the operators' and developers' pages, and the help of the commands
that change something was read, with one question: what happens to somebody who ignores it? Each fix has a test that was seen to fail without it.

| The docs said | What happened | Now |
|---|---|---|
| Set the clock before you start a node | One of three nodes started 60 days ahead, and led the coordinator and a partition. After a few writes **all history had expired**, and a revocation repaired nothing. | Nodes over ten minutes apart do not link. The same run now repairs. |
| Go on with a rolling restart when `status` exits with 0 | It showed no trouble with a node that was linked to nobody. | It names a follower that is cut off. |
| After a leak, rotate and retire | Only the oldest key went. After an unfinished rotation, a leaked key stayed valid. The advice also left out `peers.secret`. | All but the newest go, and the advice is to replace the folder. |
| Data on disk is not encrypted | Except under the systemd unit, every user of the machine could read it. | Replicas' folders are closed to others, old ones too. |
| Marks are in `/dev/shm` | Anybody can make that folder first, and a forged mark would vouch for a rolled-back disk. Found by reading. | It must be ours alone. |
| `secrets` lies beside the cluster file | Nothing kept it out of `git add`. | A new folder ignores itself. |
| `retentionDays` has no top | 999,999 overflowed in the coordinator. | At most 100,000. |
| A decimal has 100 digits | An edit with `1e101` was recorded as `handler-failed`, a 500. | `too-large`, before it runs. Oversized counters already got a 4xx. |
| If most nodes start with a clock that is ahead, history expires early | As in the first row, on any cluster that shares one machine. | History [ages by uptime](expiry-pace.md). |
| Do not edit a version that has history | A repair charged an old order by the new logic, and asked nobody. | It [awaits a decision](edited-handlers.md). |
| Nothing, of unknown query parameters | `since` for `sinceMicros` listed everything, and `?idempotencyKey=` protected nothing. | Refused, by the names in the OpenAPI description. |

**The clock.** The coordinator takes the lesser of its own time and the furthest partition's, which is no second opinion
when one node leads both. Limiting how fast the horizon moves would still lose some history, and would not save idempotency
keys or positions. Asking peers once at start-up misses nodes that start together. The handshake covers all of these, and
0.2.0 signs the longer greeting without reading it: a cluster of both releases linked and served. A node's time stands still
while its machine is suspended, so a peer counts as ahead only if it is ahead of the system clock too.

A folder of marks that fails the check stops the replica. Carrying on without marks would leave a stale one to be believed later.

## What held

About 45 requests at and past the stated limits went to a running cluster: keys, names, values, decimals, output, calls,
look-ups, scans, receipts, nesting, bodies, batches, pages and ranges of time. Each that was over was refused with its limit
named, in under 0.1 s, except 257 look-ups (1.8 s). A misspelt member of a revocation or an approval is refused, so it cannot
widen either. By reading: TLS turns on for `listen: 0.0.0.0`, and an operator's token takes no scope.

## What stays

- A majority with the same wrong clock ends tokens, receipts and idempotency keys early. A node that is shut out for its clock
  still judges tokens by it, so a client that asks that node is told that its token has expired.
- `apply` through the API sets no limit on outside effects unless it is given one. The command line and the console do.
- An edit of a handler version that shows only on the repaired values goes unnoticed.
- Some [very large actions](byte-bounds.md) can still stop a replica with the default heap.
- Restarting a node that was declared gone is only warned of.
