# Citing for agents

An agent read a wrong price over MCP, and credited it with `receipts: []`. The money was paid, and no repair ever listed it. A required argument makes a model
pass something, and not the right thing. So the cluster has to remember reads itself, on an endpoint that keeps no session and that any node serves.

## Where the reads are kept (argued)

| Option | Against it |
|---|---|
| In the node's memory | Another node, or a restart, drops them silently. |
| In the client, as a cookie or a rolling id | A session id is fixed at `initialize`, and 2026-07-28 has none. An id in a result is a receipt again. |
| At each read's own partition | A write must ask every partition, and any outage stops all writes. |
| At the coordinator, or one home partition | Its outage stops the agents of healthy services. |
| At the source, and matched to later writes by the repair | Writes pay nothing, but it is a new kind of dependency for the engine and the oracle, and no write could be refused as stale. |
| In three groups, of which any two will do | Chosen. To the engine, a write just has more receipts. |

A task's reads are a set, and the union of two copies has every read that two took. Removals need no agreement: a copy that missed one brings a read back, which costs one more refusal at worst ([since mended](#a-read-that-comes-back)).
The groups are the coordinator and a partition of each of the first two services, since those stay the same as services are added. Only the second service's arrival swaps one.
A read is then missed only if the coordinator was away at the read, and the first service is away at the write. The coordinator takes every note, so it bounds MCP's rate; that bound was not reached.

## Which reads a write cites

Only the harness knows when a model's context is cleared.

| Option (argued) | How it fails |
|---|---|
| Those since the last write | The second credit from one price is uncited. |
| The latest N, or those of the last hour | A policy read at the start of a long conversation falls out. |
| One MCP session | Some clients open one for each call. |
| A tool with which the model begins a task | It begins one, and reuses a price that it remembers. |
| All of a task that a header names, or else all of the principal | Chosen. Leaving the header out costs questions, and no money. |

Scripted agents on three nodes: 50 agents with 40 cases each. A case reads three of 2,000 prices through random nodes, and writes a row from the first. One price in 50 is wrong.

| Of 2,000 writes, 36 were wrong | Never listed | Needless questions |
|---|---|---|
| No receipts, and nothing noted, as before | 36 | 0 |
| Exactly the receipt that mattered | 0 | 0 |
| `Unpick-Task` for each case | 0 | 70 |
| No header | 0 | 1,083 |

The last row is the price of the safe default, and grows with an agent's day. A Java or Python session that is never ended pays the same.

With 200 agents, three runs of each commit in turn on 32 AMD EPYC cores, and 24 callers that each wait for their answer:

| | Before | With `Unpick-Task` | No header |
|---|---|---|---|
| Never listed, of 139 wrong writes; needless questions | 139; 0 | 0; 311 | 0; 4,720 |
| Read, median ms | 2.5 to 2.7 | 6.0 to 6.5 | 6.1 to 6.6 |
| Write, median ms | 3.2 to 3.6 | 6.2 to 6.7 | 6.8 to 7.4 |
| Write, p99 ms | 8.7 to 9.9 | 13.3 to 13.7 | 19.4 to 25.3 |
| Calls a second | 7,021 to 7,490 | 3,267 to 3,547 | 3,055 to 3,324 |

Those follow one round on cold nodes, which gave 3,920 to 5,878 calls a second before, and 2,436 to 2,992 now. A read now waits for a commit, and a write for one more round trip. Beside a model's turn, 3 ms was not worth a cache that could miss a read.

## When a read stops being cited

The command line forgets all reads at `stale-receipt`. A model that simply retried would then save its wrong write uncited, and so would the second of two parallel calls.
So the node asks each source which reads are stale, names them, and goes on refusing until the agent has read again. Expiry and overflow take the same path:
what cannot be kept leaves a gap, which is a receipt that no partition accepts. A write that cannot be saved is still sent, since it may be the repeat of one that was.

Two conversations that share a principal and send no header can still hide a stale read from each other: one is told, and reads again.

Reads with a read-only token were at first not noted. A harness that read with one token and wrote with another then cited nothing, so now only the role counts.

Once, a node of three was killed under 72 agents, and restarted. All 52 wrong writes of 2,880 were listed. Neither the simulator nor `lab faults` speaks MCP.

## A read that comes back

Just after a restart, an agent did what a refusal asked, and was refused again. One of the three groups had no leader yet, so it missed the mark or the
removal, and was then one of the two that listed the task. Nothing was saved wrongly. A test that keeps one group away shows it each time.

| Option (argued) | Against it |
|---|---|
| Wait for all three at a mark or a removal | An outage slows each refusal, and the read still comes back afterwards |
| Leave out what only one of three groups has | A bundle that reached one group, and a read that it replaced there, would both be left out |
| Each group notes what it drops | A removal that was sent before the refusal, and arrives late, would count for all three |
| The node notes what its quorum has dropped, and looks there before it refuses | Chosen. Only a refusal and a removal pay, one round trip each |

A gap has no identity, so one that comes back still costs a second refusal.
