# The PostgreSQL reference

The `live` target is a ratio to PostgreSQL, which means nothing if PostgreSQL is run badly. So each
choice goes its way, except durability: fsync on, and a commit waits for one of two standbys.

- Requests travel in batches to one stored procedure, and all requests for a row use one session, so
  nothing waits for a row lock.
- The audit trigger writes one row, which is also the idempotency record. Its only index is that key.
- Before each trial the audit table is emptied, and the servers are vacuumed and checkpointed. The
  first second is not measured, and a rate that misses gets a second attempt.
- There is no HTTP, JSON or token in front of it.

After each trial, all three servers must show exactly the acknowledged writes.

## What was tried

Saturated for 3 s, PostgreSQL 15, on a 32-core machine that other work shared. One run each.

| Commits (`--commits`) | Sessions | Writes/s | CPU µs a write, three servers | Main wait |
|---|---|---|---|---|
| `SYNCED`: each request waits for the quorum | 128 | 19,000 | 451 | the standby, 74% |
| `PIPELINED`: a transaction each, one wait a batch | 32 | 59,000 | 179 | log insertion, 53% |
| `GROUPED`: a transaction a batch | 32 | 87,000 | 130 | log insertion, 45% |
| `GROUPED` | 8 | 85,000 | 93 | none |
| **`GROUPED`** | **12** | 98,000 to 114,000 | 90 to 100 | log insertion, 11 to 14% |

We expected it to scale with the cores. It stops at about a dozen sessions, on the locks of its one
log. These made no clear difference: `commit_delay`, `wal_writer_delay` from 1 to 200 ms,
`wal_init_zero` off, and PostgreSQL 18.6 (94,000). Putting the request before the principal in the
audit key was slower (75,000), because all inserts then meet on one page.

`GROUPED` is the reference, though its requests share a transaction, because Unpick's share a log
entry too. With the limit of 50 ms it held 80,000 writes/s, and `PIPELINED` 48,000, while the
machine's load average was between 55 and 180. Both are lower bounds. `./unpick lab postgres` repeats
the search.

## Sharded

One primary stops at its log, and Unpick is partitioned, so the fair peer has several primaries, each with two standbys of its own. A row's requests all go to one.
`live` doubles them for as long as that raises the rate. Each has the cores' share of sessions, from 2 to 12. One run each, with the limit of 50 ms:

| Machine | Primaries | Sessions on each | Writes/s |
|---|---|---|---|
| 32 cores | 8 | 4 | 216,000 |
| 8 cores in a quiet spell, trials of 3 s | 2 | 4 | 216,000 |
| | 2 | 2 | 159,000 |
| | 4 | 1 | 175,000 |
| Another 8 cores, much slower | 2 | 4 | 57,000 |

The machine matters more than its cores. On the quiet 8 cores Unpick, in three processes, held 180,000 at a p99 of 16 ms, unchecked, and was not taken higher.
On the slow ones it gave 19,000 to 38,000, and 0.3.0 gave 19,000, with searches that a cold start had capped. **Sharded PostgreSQL is about as quick as Unpick, or quicker.**

## What the ratio does not say

PostgreSQL has no HTTP, JSON or tokens to pay for, and its audit row records no reads. Set-based updates, which merge requests, were not tried.
