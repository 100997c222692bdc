# The cost of an entry

With [MicroRaft](microraft.md) the fleet still took about 21 cores for 25,000 writes a second. The figures that this work ended on are in
[the earlier figures](earlier-figures.md#the-cost-of-live-traffic).

## How it was measured

Two builds ran side by side on a virtual machine of 8 cores, each with one region of the fleet, and CPU is each thread's time over the same
12 s. *Path* is the event loops and the replicas' and the log's threads: compilers and flushes come and go, and hide a few percent. **Each figure is one pair.**
Flags that changed nothing agreed within 3%, so a gain of that size is not proven. Only a pair compares: two regions took 4.4 cores at one time, and 1.5 an hour later, far more than the code explains.

## Where the cores went

Two regions, by async-profiler with kernel stacks: 4.4 cores, 19,700 wake-ups and 1,700 syncs a second. Netty's reading and polling is split by guess.

| | Share |
|---|---|
| HTTP, with tokens at 6% | ≈31% |
| Raft and links: syncs and writes 6%, Raft's own code 8%, the rest Vert.x, Netty, sockets and wake-ups | ≈34% |
| The engine, with parking | 26% |
| Compilers, collector, flushes, connectors, upkeep | 9% |

The kernel has a sixth of it. The rest is Java on cold caches: a wake-up costs 220 µs, and binding a small JSON input about 20. So what counts is how many
times a thread wakes, and through how many layers it then goes. A leader takes 300 to 400 ms a second, its first follower 65 and its second 20.

## What each change gained

| Change | CPU | Its price |
|---|---|---|
| Links on a bare selector, written by whoever sends, with the leader's sync on its own thread | Path 2.3 → 2.0 cores | We own 120 lines around `SSLEngine`. A leader waits for its own disk, until one sync has taken over 5 ms |
| One log and one sync, with 21 groups in each of three processes | All threads 2.86 → 2.59 | Small entries are written twice. p50 was 39 → 44 ms on that crowded machine |
| Run the machine only when an entry is due | Path 1.75 → 1.59 | A look-up leaves later: p50 16.4 → 16.6, p99 57 → 65 ms |
| The spare follower catches up every 200 ms, not 100, and followers apply 32 entries at once, not 8 | Path 2.10 → 2.05 | A new leader has a few more entries to apply |
| The next segment is filled with zeros in the background | Not measured by itself | One more file of 8 MB. An append that wrote zeros took 6.6 ms against 0.9, and 1 in 270 did |

The first change was expected to gain 15%. The links alone gained 4% in a pair whose clusters had not started together. What is left of the links' thread is mostly system calls. In a `compact` pair with TLS it cost 10% *more*, at
a p50 of 40 ms against 47: quicker commits make the pacer yield less, so a gain can come back as latency.

Running the machine once an entry is for crowded machines. With a gap of 3 ms it gained 1.5%, and p99 went from 38 to 72 ms, so there a look-up still wakes its leader.

## What lost

| Option | Result |
|---|---|
| All of a process's groups cut their entries on one tick (commit `785ff8d6`, `-Dx.grid=true`) | 3%, where the spike had a factor of three. The spike had no engine, and group commit already gathers what coincides |
| `O_DIRECT`, with or without `O_DSYNC`; zeros written 4 KB at a time (in C) | 303, 307 and 328 µs of CPU a sync against 373. That is 1% of the fleet |
| Not waking for look-ups, but still running at each commit | 7%, against 9% |
| A young generation of 6 MB; an unrelocated class archive; no start cache; full object headers | Nothing |
| More inlining in the quick compiler | 3% |
| The optimising compiler, after three minutes of traffic | 19% less, and not taken: a crowded host cannot afford to compile. The quick one calls the VM for each capturing lambda, and follows method handles for a record's `equals` and for type switches. That is 7% of the fleet |

The gap is the other lever. `tidewell` on 32 cores took 9.3 cores with a gap of 3 ms, at a p50 of 8.4, and 6.9 cores with 6 ms, at 11.6 (one run each, before the background zeros).

## The shared log

Making the shared log the only log would have changed what a replica's folder is. Rebuilding a damaged one, moving one away, the disk rule and 0.3.0's
data all rest on that folder. So the shared log is only a write-ahead log in front of the replicas' own, whose format is unchanged. A replica keeps its last
entries in memory, and appends them to its own log every one to three seconds. If the shared log fails or is full, replicas sync for themselves.

The danger is replaying entries onto a log that they do not belong to: one that was cut, wiped or restored. Each record therefore carries a random token from the
replica's folder, which is deleted before any cut and at each opening. Within one token a log only grows. Losing the shared log is a rollback, which the mark catches.

| Planted in the simulation, with a shared log | Seeds of 100 that fail |
|---|---|
| Nothing is recovered from the shared log | 92 |
| Acknowledging before its sync | 21 |
| Voting from an unproven disk; trusting any disk | 19; 14 |
| The token never changes | None. Two cases of `SharedLogTest` fail |

## Threads and idle groups

Replicas are dealt out to a fixed number of threads. A pool with one queue would balance better, but its timer changes hands at each entry, which is one more
wake-up. That is reasoned, and was not built. Each store still has background threads of its own while it works.

**An idle group is not free.** 100 more took 0.26 cores over three nodes, or 2.6 ms a second each, four fifths of it in the leader's ten ticks a second. It had been ticking a
hundred times, since its report to the coordinator counted as work. Heartbeats to one peer share a write. To cost nothing, a machine would have to say when it next needs a tick.

## Restarts

Handing leadership back to a node that had just started stalled writes for over 20 s on saturated machines, in three fault runs. A leader that is repairing, or whose
commits are 6 ms slower than they can be, now waits a minute. A first failover is still to a node that has never led, and each start still compiles everything again.

## Fault runs

Each on one machine of 8 cores, with a fresh seed. The first six were before the background zeros and the slower hand-back.

| Shape | Minutes | Faults | Seed | Result |
|---|---|---|---|---|
| compact, TLS | 4 | 60 | 200340131590696 | right |
| tidewell | 4 | 133 | 137368782573301 | right |
| compact, disks and power | 4 | 59 | 229988013172731 | right |
| compact | 3 | 78 | 245603852481421 | right |
| tidewell, five replicas | 4 | 101 | 163498536105706 | right |
| compact, five replicas | 3 | 45 | 149971201848807 | right |
| compact, TLS | 4 | 68 | 144935838992695 | right |
| tidewell | 4 | 167 | 213118583161019 | right |
| compact, disks and moves, a million actions | 3 | 15 | 42709010734683 | right |
| compact, power, old disks and partitions | 3 | 35 | 113084463247039 | right |
| fleet, 128 MB heaps, without `add-service` and `deploy` | 4 | 103 | 190670915940445 | right |

Before the slower hand-back, a `fleet` run with every fault (seed 18450019380556) **had one `stalled_writes`**, across a hand-back to a cold node at a load of 250.
It was ended unchecked, while `add-service` was still restarting its 153 nodes. On the final code the same seed had no violation in its four minutes
and 107 faults, and was ended unchecked too.

On three separate machines with TLS, seed 203773469772422 was right, with 602,278 writes in five minutes. It had four power losses of all machines at once
(one in a partition, after which a disk was rolled back), two of one machine (one with a wiped disk), a pause and two more partitions.

The three planted faults of the disk rule were each caught. The simulation found [one fault](disk-rule.md#one-floor-for-every-case) in 500 fresh seeds. After its fix,
those and 1,000 more passed, each with and without a shared log.

## What is left

1. **The tail.** The fleet's p99 is about 49 ms in the warm-up, and 73 to 103 in the five seconds that are reported. Those seconds have other traffic, and begin with a scrape of
   every node's metrics, which may be the cause. Repairs raise it to 300 ms and more.
2. **The target of 8 cores** needs fewer entries or the optimising compiler. The log's path is now about half system calls.
3. An entry is copied about six times on its way, which is a third of what a busy node allocates.
