# A cheaper way in

The fleet's front door took about 29% of its CPU, [as much as Raft](microraft.md). This is where that went, and what was won back.

## How it was measured

On virtual machines of 8 cores, two builds ran side by side, as [before](microraft.md#how-it-was-measured). CPU is each thread's time in `/proc`, for each write, in
three steps of 15 s. The **region** is one of the fleet's ten: 18 processes on the quick compiler, at 2,500 everyday writes a second. **Compact** is three processes
on the optimising compiler, at 15,000 plain writes a second. Each comparison is one pair. The driver was a throwaway.

## The stages and their floors

µs for each write, from async-profiler's shares of one run each. The floors are estimates: the system calls and hashing that a stage cannot avoid, on cold caches.

| Stage, in the region | Before | After | Floor | What is left |
|---|---|---|---|---|
| The token | 86 | 17 | 5 | Five SHA-256 blocks without the processor's instructions, and the claims |
| Parsing and admitting | 32 | 20 | 3 | Cold code |
| HTTP: decoding, routing, timers and writing | 110 | 58 | 20 | Netty's buffers and queues. The floor is one read and one write for each entry |
| Results and metrics | 17 | 12 | 2 | |
| Binding the input | 24 | not seen | 1 | |
| All threads of all nodes | 1,089 | 873 | | These two profiles were not side by side |
| The load generator with its client | 150 to 200 | 100 to 130 | 30 | Wake-ups |

Polling and reading are left out, since the profile does not tell the clients' sockets from Raft's. Forwarding does not occur with the Java client.
In bulk the picture is another. At 400,000 writes a second a write costs 46 µs, of which the door is 9 and the replicas' threads 21.

## What each change gained

| Change | Region: nodes | Generator | Compact: nodes | Generator |
|---|---|---|---|---|
| Plain records and tokens | 955 → 884 | 154 → 122 | 176 → 179 | 30 → 28 |
| Streams, and scanning lines in place | 920 → 850 | 167 → 113 | 183 → 171 | 29 → 23 |

Medians of the three steps. Latency did not change.

**Plain records.** The guess was that binding built a JSON tree. It did not: Jackson already streamed. But its path is long, and a process that wakes to do two writes,
or begins a repair, runs it cold. `model.json` is a scanner and a binding for records with nothing special in them. Anything else, and every mistake, goes to Jackson,
so messages and annotations are as they were. The price is a second reader, which `PlainJsonTest` holds to Jackson on mutated texts. That found one difference, in names with half a surrogate pair.

| Writing and reading one of Tidewell's inputs, µs; two runs on a busy machine | Jackson | Plain |
|---|---|---|
| Quick compiler, warm | 6.4, 6.6 | 1.6, 3.2 |
| Quick compiler, the first 30,000, with the compiler's threads | 22, 22 | 9, 10 |
| Optimising compiler, warm | 1.7, 2.3 | 1.0, 1.2 |
| Optimising compiler, the first 30,000, with the compiler's threads | 55, 58 | 38, 39 |

The first version made a string of each member's name, and was slower than warm Jackson (1.5 against 1.2). It now compares the expected name in place.

**Tokens.** A cache of every token seemed obvious, and hardly helped. Each of 50 leaders meets each of 46,000 tokens, so for minutes most writes miss, and a hit in a table
of 30 MB cost 1.7 µs of cache misses. Now the shared header is parsed once, the claims are scanned, and only 512 tokens are kept. With the optimising compiler a
check costs about 3 µs, so **a warm, busy leader pays about 1.5 µs more** than it did. That is why compact gained nothing.

**Streams.** A fleet's batch holds two or three writes, and paid for headers, routing and timers. Three ways to keep a request open were weighed, and one was built.

| Option | |
|---|---|
| WebSocket | Vert.x gathers a message before we see it, outside the node's allowance for bodies. |
| An upgrade to a bare socket | Perhaps 1% cheaper, but no longer HTTP. |
| **A chunked request and response** | Chosen. It shares the batch's lines, results and limits. |

A proxy that buffers would hold a stream for ever, so the client opens one beside its batches, and uses it only after a blank line has crossed each way.
One stuck connection would stall a whole partition, so a silent stream gets no more flights.

## Chains of look-ups

A fetched row leaves its source only with a commit. A handler whose next look-up depends on its last, or that reads in a loop, waited for a paced entry each time.

| Option | |
|---|---|
| Answer from committed rows at once | A deposed leader would answer too. That needs a lease, which trusts clocks. Not built. |
| Confirm leadership for each fetch, unpaced | A round of Raft for each look-up, also for the usual handler with only one. Not built. |
| **Previews** | Chosen. The source shows the row at once, committed or not. The handler is run on that only to find its next rows, whose real answers then share a commit. |

Nothing rests on a preview, so the protocol's arguments stand as they were. A handler gets previews only once it has needed a second round, and then runs once more in all.
In the region, an order with ten lines at list price took 80 and 71 ms at the median before, and 27 and 27 after (rounds of 60, one build after the other, with other changes between them).
A single look-up still waits for its source's entry: 14 to 15 ms on both.

## The Python client

It stayed with one node, which passed two thirds of its requests on, and it sent headers and body apart. Sixteen processes against three nodes, four alternating pairs of 10 s, while the nodes warmed:

| | Before | After |
|---|---|---|
| Nodes, µs a write | 375, 215, 295, 218 | 258, 155, 120, 108 |
| Client, µs a write | 250, 168, 284, 192 | 233, 179, 149, 149 |
| Writes a second | 3,835 to 4,188 | 3,840 to 4,516 |

It still sends one request at a time, on `http.client`.

A fault run of two minutes on `compact` with TLS (seed 157386409468129, 30 faults) was right with streams and previews. So was `failover`, with gaps of 128 to 279 ms after a kill.

## The peak

On 32 cores, plain writes, with the throwaway driver, one run each and **unchecked**. Each rate was held twice for about 5 s.

| p99, ms | 200,000 | 300,000 | 400,000 | 500,000 |
|---|---|---|---|---|
| `tidewell`: 12 partitions in 39 processes | 33, 61 | 80, 130 | 2,408, 1,696 | 2,556 |
| `compact`: 30 partitions in three processes of 8 GB | 24, 28 | 36, 29 | 45, 55 | 430 |

So the door does not set the peak. Three things do.

1. **One partition's thread.** Each of the carrier's two partitions takes a fifth of all writes. Alone, on a slow machine of 8 cores, one fell behind at 60,000 a second. Its profile is flat:
   reading the row 18%, encoding and indexing the record 15%, the idempotency key 11%, applying 10%, binding 2%. More partitions are the remedy.
2. **Full collections.** At 50,000 a second that leader, with 1 GB and the parallel collector, paused for 9 ms every 0.3 s, and once in 26 s for 160 ms. A step of 5 s that meets such a pause fails.
   A write allocates 19 KB over three replicas, about a third of it in copies of its entry. This was not mended.
3. **The first minute.** The drill and the compilers then take more than half of the machine. With `--warm-up 15`, which does not wait for the drill, `live --rate 200000` gave 96,875 three times, against
   237,500, 250,000 and 206,250 for 0.3.0's engine and its shorter drill. Writes cost 260 µs at 100,000 a second, and 80 once the drill had ended.

With a warm-up that waits for the drill, two pairs gave 215,625 and 281,250, against 215,625 twice. A write was about a sixth cheaper, and the median never passed 18 ms, even at 337,500.
Every failed step failed by its tail alone, so the pauses are what to mend next.

The third also showed a fault of the search, and probably the cause of its earlier results as low as 48,000: a rate that failed once, cold, stayed its ceiling. `PeakSearch` now tries the ceiling again when
three rates in a row have held below it. PostgreSQL gets the same search.

Not built: sending each batch just before its leader's next entry, which would spare about one wake-up an entry; and a token that a stream sends once, which helps only few principals.
