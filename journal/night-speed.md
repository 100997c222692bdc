# The night's speed

The target is 3 s for about 354,000 actions under 25,000 live writes a second. It is missed. The current figures are in
[performance](../docs/performance.md).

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

## What would come next

- Keep drafts out of the log until they are final, and make publishing the only write. That halves the bytes, but needs an answer to the
  case in [repair-protocol.md](repair-protocol.md) that put them there.
- Store a revision without its action, and as a difference from it.
- Load and judge the queue's next actions on other threads. Most of the night is 200,000 readers that depend on nothing but one tariff.
- Rehearse a small repair in each leader, so that the first real one is compiled.
