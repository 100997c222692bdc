# Shutting out a revoked operator

Partitions refused a revoked principal's writes and reads, but exports, history and replica orders were checked only
against the token's role. So the operator who had just been revoked could copy every table, or force a halted group to drop writes.

| Where to check (argued, not timed) | |
|---|---|
| Ask the coordinator before each request | One more round trip, and no export or history while the coordinator is halted. |
| A list on each node, refreshed each second | Stale for a second, and without limit behind a partition. |
| Send the check with the question, to the same group | No round trip, and as fresh as the answer. Chosen. |

`resume` is the hard case, since it is needed exactly when groups have no leader. It asks the coordinator, and then every
partition. If none answers, the disks cannot be believed either, so it takes only a token that is under five minutes old.
Whoever can make one holds the keys, and could be anybody anyway.

Tokens are still made offline, and only reported to the coordinator. An endpoint that made them would give a complete
record, but would let any operator make a second name to outlive their own revocation.
