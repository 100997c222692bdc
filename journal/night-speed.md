# The night's speed

The target is 3 s for about 354,000 actions under 25,000 live writes a second. It is missed. The current figures are in
[performance](../docs/reference/performance.md).

## The baseline

The tag `baseline` is `ed4ba0d`: the first commit at which the demo on real orders and the full night both came out right. That was
partly luck. It has a race in the SMTP connector that can send a mail twice under load, fixed in `50431dc`, so some of its runs fail
their check. We left the tag where it is, because the fix comes after the first speed work.

## Where the time goes

To take Raft and the network out of the picture, we ran half the night's repair on the bulk loader's machines: real stores, one thread a
partition, one partition a service. The figure is thread CPU for each repaired action in `orders`, which holds 61% of the closure. One run a
row, on a shared machine whose noise is about 20%.

| Change | Commit | µs an action |
|---|---|---|
| Binary reports, plain `equals` on hot keys | `eb5b307` | 71 |
| A stored filter before the two tables that nearly always miss | `fcc0ede` | 50 |
| The same engine with the quick compiler only, on a busier machine | `6767bd3` | 71 |

We had budgeted 30 µs. The profile is flat and bound by memory: about a third is judging and executing, a quarter publishing, a fifth
encoding, and the rest index and queue. Each action writes about 1.1 KB through Raft, of which 570 bytes are its revision, which repeats
the action, and 350 its draft.

In a node the same code took 120 to 400 µs. Three things add to it.

1. **The JIT.** A first repair runs on cold code, in every leader at once, and each compiles it for itself. Changing how the JVM
   compiles took the night from 21.6 s to 12.2 s, more than all our work on the engine. See [jvm-and-layout.md](jvm-and-layout.md).
2. **One thread a partition.** Live writes took about half of the busiest leader's thread while it repaired.
3. **Three copies of everything**, on the same 32 cores.

## What we tried

| Try | Result |
|---|---|
| Reports and directives as JSON | In the first profile, building reports cost a sixth as much as all repair work. Now binary. |
| 32 KB repair packets, taken as they arrive | A burst held live writes for as long as it took. Now 4 KB, one a slice, before any drafting. |
| Fencing whenever the frontier gained too little | 289 and 622 fences in one night, all while the frontier was hours behind, where no fence can help. It now waits until the frontier reaches the revocation. |
| Huge pages for the heap | 76 µs against 72: nothing. |
| A Bloom filter in the store for revisions | Not built. It would be empty after a restart, and so help only a benchmark's first repair. The filter that we built is replicated state. |
| Twice the partitions | No gain. Each is three more JVMs that compile the same code. |
| Counters under a long history | The one cost that grew with unrelated history. See [counters.md](counters.md). |

## A second pass

We had blamed one thread a partition. A profile of all threads of all 39 processes said otherwise: over a repair, the compilers took 87 core-seconds,
the collectors 14, and every replica's thread together 39. Most of the gain came from there: see [first-repair.md](first-repair.md). In the engine,
on the same in-process half night, one run a row:

| Change | Commit | µs an action in `orders`, with C2 and with the quick compiler | Collector, ms |
|---|---|---|---|
| Before | `ace7a37` | 53, 69 | 317 |
| Drafts and revisions kept as bytes; a filter for keys that an epoch has never put; small caches; no read of a row that is replaced whole | `7012acc` | 43, 53 | 148 |
| Timeline pages of 16 items, not 64 | `394bdaa` | 49, 60 | 163 |

The last row is within this machine's noise. It was made for `fan-out`, where rewriting pages had been 12% of the profile, and it broke old
data until a review [caught that](stored-data.md). What is left is flat: about 20 KB allocated an action, and no line above 6%. The cores are also
not what they seem. `billing` drafted an action in 23 µs in the first moments of a repair, and took 60 to 120 once every core was busy.

Considered with the profile in hand, and not built:

| Idea | Why not |
|---|---|
| A revision stored as a difference from its action | Comparing costs what encoding does. It would save about a third of the bytes, which we put at 5% of the machine, for a new format. |
| Drafts in pages by position | About 1.5 µs an action, for a migration of open plans. |
| Judging on other threads | Judging is a quarter of a leader's work, and with more partitions the machine is already full. |

On a quiet machine at `02eae56` and `0175074`, the default 39 processes took 5.0 and 4.6 s, with a live p99 of 87 and 65 ms. With 57 they took 3.3 and 3.1 s,
and p99 was 200 ms. That is nearly the target, bought with live latency, and the second machine showed no gain from it. So the default stays.

## The same code on different days

The headline figures of 0.3.0 came out half as slow again as those of 0.2.0, and we suspected the reviews' fixes. Running 0.2.0 again showed that it was the machine.
Each machine did nothing else.

| `repair_s` | 0.2.0, when released | 0.2.0, run again | `1c836e4`, beside that |
|---|---|---|---|
| `night` | 5.3 | | 7.5, 7.8, 8.5 |
| `night --history 0` | 4.6, 5.0 | 7.0 | 6.4, 6.7, 6.8 |
| With 57 processes | 3.1, 3.3 | | 7.3 |
| `fleet` | 5.8 | | 8.5, 10.2 |
| `fleet --kill-every 1` | 9.4 | 28.9 | 27.5, 28.9 |

`fleet` leaves no core idle, so a slower machine costs it far more than its share. PostgreSQL, run beside `live` again, held 120,000 writes a second and not
84,000. The "three times" that we had published compared different runs, and was too kind. `live` had given 237,500 to 262,500 with 0.2.0, on another machine, and we did not repeat that
beside the 225,000 to 262,500 of 0.3.0.

## What would come next

- Fewer processes. Across machines, one process a machine repaired 2.9 times as fast as one a replica ([scaling-out.md](scaling-out.md)).
- Notices only to partitions that have read the row, not its table. Damage that travels by look-ups sends about seven messages an action.
- Drafts that sent no message could stay out of the log, since nobody else relies on them.

## From the baseline to 0.3.0

Against earlier code, alternating on a second machine whose host took some of its CPU, with `night --history 0`:

| | `repair_s`, median and range | Live p99 during | Check |
|---|---|---|---|
| The tag `baseline`, three runs | 25.5 (24.0 to 26.5) | 573 to 819 ms | two of three failed, with 5 duplicate effects each |
| Shortly before 0.2.0, beside those | 7.0 (6.8 to 7.1) | 82 to 107 ms | right |
| 0.2.0 on another day, with `--warm-up 15`, four runs | 8.2 (7.6 to 8.4) | 98 to 132 ms | right |
| 0.3.0 without its limits on what an action reads and replaces, beside those | 8.0 (7.8 to 10.5) | 81 to 146 ms | right |
