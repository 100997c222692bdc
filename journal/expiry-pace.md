# How fast history expires

The horizon was the clock less the retention. Three nodes on one machine were stopped, and started 60 days ahead. After three
writes a revocation said "It affects no action", and setting the clocks back restored nothing. A cluster that has been off for
weeks looks the same from inside.

| Option | A start 60 days ahead costs | After a year off, with 30 days' retention |
|---|---|---|
| Refuse to start, or wait for an operator | Nothing | An outage, or a disk that fills unwatched |
| Move the horizon at up to twice the time seen to pass | The oldest history, at twice the usual rate | The horizon crawls through the empty year, and 197 days of new history pile up |
| **Age history by uptime** | Nothing | 30 days of uptime, as always |

The figures are arithmetic. Only the last option was built.

A node's clock is steady, so only the gap between two terms of the coordinator is in doubt. `Uptime` stores the clock once a minute
and notes each gap of over an hour. The horizon lags by the gaps within the last period of retention. Shorter gaps count as uptime,
so a coordinator that keeps restarting still expires history. The test kit's `advance` happens within a term, and counts too.

- Setting the clocks back cancels the lag. A jump back is no credit against a later jump forward, so clocks that were
  **behind** for a while can delay expiry by up to one period. That errs towards keeping history.
- The log is a register of its own, which 0.1.0 and 0.2.0 never read. Without it, expiry goes on from the horizon or the oldest
  action. So a `retentionDays` that is lowered in the same restart as that upgrade takes up to its new length to bite in full.
- While a node of an earlier release leads the coordinator, the old rule holds.

The same three nodes now repair the old damage: with no `--since` and with an explicit one while ahead, and with `--since 1h` after the
clocks were set back. `--since` and `--until` then chose rightly among new writes, since they go by the recorded time.

Positions stay ahead. So `activity` charted new requests at the wrong date, and new history starts to age only when real time
reaches it. Tokens, receipts and idempotency keys still end by the clock.

In a one-off change to the simulator, each run began with a spell 60 days ahead, and 499 of 500 seeds passed. In the other, a partition
had been idle through the spell, and one that was ahead refused its fresh receipt as stale. A repair moved only the partitions
with work to the furthest clock. It now also moves any that is over an hour behind, and the runbook ends with an empty repair.
Doing that unasked would need a new field in the directive.
