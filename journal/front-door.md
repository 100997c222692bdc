# The front door: batches, tokens and failover

The target is 250,000 writes/s from 46,000 principals, with the load generator on the same cores. An earlier spike put a lone
HTTP request on Vert.x at 22 µs of server CPU, which would be 5.5 cores. So the hot path had to be batched.

The choices below were reasoned, and their alternatives were not built. `FrontDoorBenchmark`, among the node's tests, measures
what the API and the client cost with replicas that do nothing.

## JSON Lines, each way

| Option | Why not |
|---|---|
| One JSON array each way | One malformed request fails every principal's. One request that waits for a dead partition's look-up holds up the whole answer. |
| A binary protocol or gRPC streams | Cheaper (5 µs a request in the spike), but a second API to secure, describe and test. |
| **JSON Lines, results by index** | Chosen. Each line has its own parser and its own token. Results that commit together go in one write. |

A handler's input is cut out of the line as text and never becomes a tree here. It is still scanned three times on a node: to
find its end, to find its key, and by the engine. Merging the first two is the first thing to try if a profile asks.

The body is decoded as strict UTF-8 before parsing. Jackson's byte parser guesses the encoding and is lenient in strings that it
skips, so the key that routed a request could have differed from the key that the engine read.

## HS256, not a public key

A new leader meets all 46,000 tokens cold, just when latency matters most. An elliptic-curve check takes orders of magnitude longer
than an HMAC. Nodes already share the receipts' key and trust each other, so a public key would protect little. The price is that
whoever can verify tokens can make them. Verified tokens are cached by their text, and expiry is checked on each use.

Receipts are signed with the oldest key and tokens with the newest. With the newest for both, a receipt from a node that had the
rotated file would fail at a node that did not have it yet.

## The client

A window of a few batches in flight for each partition was the obvious design. A few batches that each hold one slow request would
then stall the partition. Instead the client paces by time: at once when nothing is in flight, and otherwise 1.5 ms for each batch
in flight, up to 8 ms.

Retrying every request against each replica in turn would make a storm of an outage, and a frozen replica would cost a timeout.
The client holds the partition's requests and asks all its replicas who leads, every 15 ms. A frozen leader closes no connection,
so 200 ms of silence also starts the asking. The probe needs no token: with one borrowed from a waiting request, an expired token
could have hidden the leader from every other principal.

## Mistakes on the way

- Operators' calls first had fixed timeouts, 5 s and 15 s. That was too long to wait for a frozen node during a revocation, and too
  short for a replica's move, which would have been retried for ever. The client now waits as long as the node answers a health check.
- A delegate was first named `parent/child`, and `/` is allowed in any principal. An agent `team` could have acted as a separately
  issued `team/pricing`. Only delegation can now put a `~` in a name.
- Automatic placement depends on the list of nodes, so adding a node would have moved groups to empty replicas without a word. Each
  data folder now records its layout and refuses that.
- The benchmark's first run hung. Its stand-in replicas said that they led nothing, so after one slow batch the client rightly waited for
  a leader, and the benchmark did not count failures.
- MCP has no whole-row save. A JavaScript client turns 1.10 into 1.1, which a save would take for a change.

Fuzzing the request parser, the stored formats, tokens and receipts by mutation has found nothing so far.
