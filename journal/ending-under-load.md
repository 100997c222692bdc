# Making a repair end under endless traffic

What is called a siege here is now [a wide fence](one-fence.md).

## Problem

Simulator seed 331793286516 never ended. Its services read each other's hot rows over slow links, and clients never stop. The repair
replayed 0.2 s of history a second, so it fell behind for ever. No scenario had shown this, because theirs outrun live traffic many times over.

Counters showed two causes. Each notice sent a cursor over all later readers, and the next notice sent it again: 4,800 visits for 80
executions. And the fences did nothing. They covered the cells known to be wrong, while the damage wandered between cells, and retrying
clients all passed in the 12 ms gaps. The rate of live actions was the same with 700 ms leases as with none.

## What we tried

All on that seed, in simulated time.

| Design | Commit | Result |
|---|---|---|
| Calls wait for their parents once most drafts are repeats | `ace7a37` | 0.2 s of history a second |
| Count repeated visits, not drafts, and bound the positions visited above the frontier, down to 2 | not kept | 0.65; never ends |
| The same, down to 16 | `68bea5e` | Passes in 4 s. We took that for the fix, and it was luck: with other faults and orders, 7 runs of 24 failed |
| A siege: no gaps, and every cell that the repair changed lately | not kept | The first repair ends. The second starts 13 s behind, because fences waited for the frontier to reach the revocation |
| Begin a siege in old history too | not kept | Hangs when caught up. A waiting call with an amendment keeps its partition active, and the siege kept that call waiting |
| The siege stops requests only | `63c71f5` | Repairs end, in 13 to 26 s each, but the seed queues eight and runs out of its 60 s |
| Begin after 2 s, not 5, so that less history piles up; take 64 messages a slice | `b8b9d5a` | The seed passes. With other faults and orders [2 runs of 24](simulator.md#four-fresh-seeds-in-60000) still fail, against 6 at `63c71f5` |

`hot-row --kill-every 1` on eight busy cores then showed the same thing on real nodes: always cold, they repaired about 3,000 actions a second against 5,000
live ones, and had not ended after 240 s. Every outage and every new coordinator had reset the siege, and each new leader let all waiting clients in. A siege is now
stored at both ends, outages do not count towards its evidence, and its leases last a second (`54df518`). The same seed then ended, and was right,
in 138 s. The hot row was refused for 95 s of them, and its clients' retries held up other writes for up to 54 s.

## The choice

Bounded run-ahead removes the quadratic cost, and adapts, so that wide damage is not slowed: `half` makes 1.2 executions an action, with
bounds between 512 and 8,192. The night never leaves the unbounded state.

If history is still replayed more slowly than it is written, only refusing writes can end the repair, and the later that starts, the longer it lasts.
A siege breaks the 250 ms limit on refusals, so it is narrow. It needs 2 s of evidence from a frontier that moves, and covers only cells that
the repair has changed at least twice lately and that clients still write. A bad tariff or a bulk import is changed once, and is never besieged.

## The retries of the besieged

The siege was meant to cost only its own rows, yet writes to other rows waited for up to 54 s. The cause was in the Java client. It retried
every 32 to 64 ms, and retries went before fresh requests. After one second of a siege at 5,000 writes a second, that is 100,000 retries a
second, on the thread that should be repairing. Each runs its handler before it is refused.

Both remedies are in `1d62cb8`, behind a property. The runs are `hot-row --kill-every 1 --rate 2000` on 8 cores, two at a time on a
machine that did nothing else, old and new alternating. That is far harder than any target: 27 JVMs restart on those cores, and no leader lives long
enough to be compiled. Every run that ended was right. The times are `actions_repaired` over `actions_per_s`, since the output was cut before `repair_s`. That also lost the latencies.

| Design | Seconds to repair |
|---|---|
| Every retry after 32 to 64 ms | 112, 130, 160, 185. A third pair was cut off after 400 s, load and check included. On a busy machine, one run took 895 |
| A pause of 0.1 ms for each request that waits | 62, 150, 262 |
| **50 probes every 10 ms, and two more for each that has passed** | 102, 113, 119 |

Three runs do not separate the first two, and we do not know why the second spreads so widely. The probes were the steadiest, and bound the load by
construction. They also end quickly, since the window doubles each round trip, where the pause drains at a fixed 13,000 a second. What was kept
(`ba33d69`) probes only while 2,048 or more wait, because under an ordinary fence all should try each gap. Other clients get no such help.

We had guessed that the retries were most of the siege's length. They are not. Cold leaders replay about 2,500 actions a second, and no siege begins while they
work through the old damage, since the frontier then gains on the clock. So 120,000 to 270,000 more writes have joined the closure by the end.

## A partition that looks itself up

Seed 874768496867, one of 40,000 fresh ones at `3cace37`, passed the simulator's limit of 400,000 handler steps. With the limit raised its repair
ended after 43 s, and had fallen 15 s behind in spite of the siege. Four fifths of what such runs repair is calls, which a siege lets through, so we blamed those.

Each figure is of 96 runs of one seed's application, with the faults and orders of seeds 1 to 96. "Not ended" is within the minute, with the limit on steps lifted.

| Design | 874768496867: over the limit | Not ended | 331793286516: not ended |
|---|---|---|---|
| As it was | 28 | 8 | 7 |
| The siege holds a call until the frontier reaches its parent | 32 | 28 | 3, under the limit |
| It holds calls while the frontier is 0.3 s behind; or 1 s | | 24; 24 | 5; 8 |
| **A partition's repair messages to itself arrive at once** | 0 | 0 | 2 |

The second design ended the failing seed itself in 10 s, which was luck again. Either way of holding calls is one more condition on `isBesieged` in
`Repairs.admit`, and neither was kept. Our guess at why they lose: a held call is never shed, so it is still there for the next repair in the queue.

The trace had shown the cause all along: the only partition that held the frontier "has repair messages to take", and they were its own. Its handlers look up
other keys of the same partition, and each notice went through the log and the network to come back. That allowed some 200 executions a second.
Sender and receiver share one log, so the wait protected nothing. The packet is still numbered and stored as before, which keeps its order with those of an earlier leader, of any release.

A chain of look-ups **between** partitions still costs a commit a hop. An application that writes one faster than that can outlast the minute, as the two runs in the last column do.
