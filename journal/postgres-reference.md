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

## What the ratio does not say

The reference is one primary, and Unpick is partitioned. Three independent primaries with two standbys
each, run at once on the busy machine, took 182,000 writes/s in all when saturated. A team that shards
PostgreSQL itself would close much of any gap. Set-based updates, which merge requests, were not tried.
