# The live path: fewer operations, not faster ones

The fleet, 51 groups on one machine, was CPU-bound before any repair began: p99 4.9 s at 25,000 writes/s. `bench live` had the
opposite problem. Its p50 was 14 to 18 ms at every rate, so latency set its peak of 162,000, with 13 of 32 cores busy.

## How it was measured

One region of the fleet (6 groups, 18 processes, 2,500 mixed writes/s, C1 only, 256 MB heaps) ran on 16 cores that other work
shared, at a load of 40 to 90. A throwaway driver read each thread's CPU time and turns on a core from `/proc`. Entries were
estimated from the log threads' write calls. The same build's CPU varied by a quarter with the machine's load, so only rows that
ran side by side, or nearly, compare well. **The latencies are those of a crowded machine.** Each figure is one step of 6 or 8 s.

A plain write in bulk costs about 50 µs over three replicas (60,000/s, with C2). A write in the fleet cost about 1,000 µs, with 8
turns on a core. Event loops took 48% of that, replicas' threads 19% and log threads 17%. The profile was flat: on the event
loops, system calls were about 15% and no Java method reached 2%. Every thread wakes with cold caches and does little. So
the lever is how many entries, batches and wake-ups there are.

## What was kept

| Step | Cores | Turns/s | Entries/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 2.36, 2.30 | 19,800, 19,200 | 455, 445 | 22, 26 | 73, 92 |
| 1. Fewer wake-ups (`0fa9ffc`) | 2.02, 2.12 | 16,300, 17,000 | 430, 440 | 26, 24 | 94, 91 |
| Before, again | 2.60, 2.67 | 20,500, 20,700 | 459, 462 | 21, 21 | 61, 61 |
| 2. Yielding (`6142dc9`) | 1.83, 1.91 | 12,900, 13,800 | 295, 327 | 25, 22 | 64, 62 |
| Before, side by side with step 3 (384 MB heaps) | 2.30, 2.45, 2.47 | 18,500 | 435 | 28, 27, 26 | 89, 112, 86 |
| 3. The gap follows the rate | 1.60, 1.61, 1.52 | 9,300 | 207 | 36, 37, 38 | 114, 114, 101 |

1. **Fewer wake-ups.** JRaft woke a pool thread for each follower only to pass a request to the event loop. The appending thread
   now does that (threads' share 37 + 16 µs a write, then 32). A follower hears of commits every eighth small entry, which halved
   the cost of JRaft's applying thread. A fetch leaves at once, where it waited for a gap and a commit that it did not depend on.
   Ready results leave after each commit, where a 20 ms timer held them behind a slower request. Those two are for latency, and
   the noise hid their effect.
2. **Yielding.** A group with little traffic adds twice the amount by which its commits are slower than its quickest, up to
   20 ms. Using the excess, and not the latency itself, keeps a slow network from counting as a crowded machine. The client
   waits three times as long after a small batch. With three regions on the same crowded cores, each fell to 1.1 to 1.3 cores.
3. **The gap follows the rate.** It is the time that 32 inputs take to arrive, but no shorter than a commit (4 to 10 ms). Step 2
   judged by the inputs at hand, which the sleeping thread undercounts, so a busy group could have yielded too. Replicas also
   wrote their zeros ahead, and began new files, for the very same entry, so that no majority could hide the slow sync. The sizes
   are now random. Both are reasoned: this machine was too crowded to show a gain of a few milliseconds.

The price is plain in the last two rows: on a crowded machine, a third less CPU costs 10 ms at the median, and perhaps as much at p99.
With plain writes, side by side, 8,000/s cost 299 and 266 µs each before and 240 and 239 after, and 16,000/s cost 122 and 121 against 113 and 99.
At 25,000/s both builds were starved of CPU, cost the same (70 to 85 µs), and fell behind. The new one fell further: p50 1.1 to 2.0 s
against 0.8 to 1.3 s. That is unexplained.

## What failed

| Option | Result |
|---|---|
| Netty's native epoll | 536 and 445 µs a write against 543 and 459, side by side. Not worth a native library. |
| Vert.x without metrics, timings and WebSockets; Netty's pooled allocator, without access checks | 537 and 448 against the same. Dropped. |
| Rarer client batches alone | Entries *rose* from about 480 to 740 a second. A batch counted as one arrival, so the leader took each for a lone client and stopped waiting. It now counts commands. |

Not built:

- Sending to one follower at once and to the other in batches. The estimate was 8%, for a worse tail and a slower failover.
- A faster first check of a token. It was 7% of a cold process, and is paid once for each token.
- Read leases, which would trust clocks. A busy group's reads ride on its entries anyway.
- Links on blocking sockets, written by the calling thread. That would remove about three of the eight event-loop wake-ups of an
  entry, and is the next thing to try.

## The simulator

With steps 1 and 2, one of 500 fresh seeds (97933032588: hot rows, endless traffic, reordering) failed `EverythingEnds`. It
passed before them, since early fetches change every schedule. It also passed once other changes to hints had been merged, which
proves no fix: the cause was not traced. Seeds 1 to 1,000 then passed with and without these steps, and so did 500 fresh ones with step 3.
