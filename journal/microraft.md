# MicroRaft in place of SOFAJRaft

In 0.3.0 the fleet took 23 of 32 cores before any repair. A spike had put an entry at 3,034 µs on SOFAJRaft and 1,062 on
MicroRaft, with no recovery or state machine. This is what the real thing gave. Commit `195f876` has both libraries behind
`ReplicatedLog`: `-Dunpick.jraft=true` selects the old one, in nodes and in tests. `e8cc3c3` removed it.

## How it was measured

On virtual machines of 8 cores, whose speed varied by up to two times between machines and between minutes. So two builds ran
**side by side** on one machine, each with one region of the fleet (18 processes, 2,500 everyday writes a second), and only
the two of a pair compare. CPU is each thread's time in `/proc` over the same 15 s, after 30 s at that rate. Latencies are the
medians of five steps of 3 s. The harness was altered only to hold its warm-up. **The fleet itself, on 32 cores, was not run.**

## Where the cores go

Two regions of 0.3.0 took 4.6 to 4.7 cores, which is 23 for ten. Shares are from one run of async-profiler. Those with ≈ split
the event loops' polling and reading by guess.

| | Share | Of 23 cores |
|---|---|---|
| Raft: the log's thread 14%, JRaft's other threads 6%, its part of the event loop ≈18% | ≈38% | 9 |
| The front door: HTTP, parsing and answers | ≈22% | 5 |
| The first check of each token, on each leader that meets it | 7% | 1.6 |
| The engine: requests 9%, messages 2%, draining, applying and ticks 7%, parking 2% | 21% | 5 |
| Links for calls and look-ups | ≈6% | 1.4 |
| Compiler, collector, connectors | 6% | 1.4 |

So even a free log would leave 14 cores. No method reaches 5%, and system calls are about a fifth.

## What each change gained

| Pair | Cores | p50, ms | p99, ms |
|---|---|---|---|
| SOFAJRaft → MicroRaft | 2.33 → 2.18 | 19.4 → 18.3 | 48 → 46 |
| | 2.17 → 1.96 | 17.4 → 16.8 | 44 → 43 |
| | 2.35 → 2.21 | 25.9 → 23.6 | 70 → 60 |
| Every follower at once → a bare majority first | 2.08 → 1.91 | 27.8 → 29.4 | 84 → 89 |
| | 2.24 → 2.00 | 20.8 → 20.9 | 53 → 56 |
| | 2.55 → 2.33 | 37.7 → 39.2 | 101 → 117 |
| | 2.28 → 2.08 | 18.4 → 19.6 | 48 → 50 |
| SOFAJRaft → both, and [the budget of entries](pacing-entries.md): medians of six pairs | 2.31 → 2.08 | 21.8 → 20.9 | 57 → 56 |

Pairs whose clusters did not start together were dropped. In the last row the new build also had other changes of that day, and was
told that its machine had four cores, which is the fleet's density. Its pairs gained 5 to 12%. Alternating with 0.3.0 itself, two regions
took 4.97 cores and then 4.47 (medians of six). **Extrapolated, the fleet takes about 21 cores, against a minimum of 14.**

The library gained 6 to 10%, not the 25% that the spike implied. Its links are still Vert.x's, the engine still has its own
thread, and quicker commits make the pacer write up to 13% more entries. Raft's share fell from ≈38% to ≈30%.

**A bare majority first.** A busy leader sends each entry to just enough followers, and to the rest every 16 entries or 100 ms (since doubled).
It gives that up as soon as an entry finds the one before it uncommitted. This only delays messages, so it cannot affect safety.
It gains 8 to 11% for 2 to 16 ms at p99. Doubling the pacer's gap gained 12%, but cost 8 ms at the median and 13 at p99.

| Alternating, on one engine | SOFAJRaft | MicroRaft, with an early form of the budget |
|---|---|---|
| Longest gap of four kills, at 4,000 writes a second, two runs | 295, 350 ms | 201, 387 ms |
| Longest gap of four planned stops | 246, 201 ms | 179, 115 ms |
| `live` in `compact` on 8 cores, two runs | 81,000, 54,000 | 100,000, 76,000 |
| `chain` at scale 0.3, two runs (with the final budget) | 5.7, 5.1 s | 5.7, 5.7 s |
| `night` at scale 0.2, with the old pacer on both, five pairs | 4.2, 4.1, 6.2, 4.4, 6.1 s | 4.4, 3.5, 5.0, 4.2, 4.0 s |

A sixth pair, on the slowest machine, went the other way: 6.6 against 8.2 s. With a kill every second, two regions took 61 s on 0.3.0 and 55 s now.

## Safety

MicroRaft passes SOFAJRaft's `ReplicatedLogTest`, `DiskRuleTest` and `RecoveryTest`, changed only in a format's number. SOFAJRaft's
own fault runs were [those of 0.3.0](fault-checks.md), and were not repeated. MicroRaft has the worse record, and more faults that had to be
worked around. It won because it has no threads and no clock of its own, so `SimulationTest` runs the real consensus, disk rule,
files and snapshots from a seed, 25 seeds a second. SOFAJRaft could never be tested like that.

| In MicroRaft 0.9 | Found by | What we do |
|---|---|---|
| **Four voters commit on two.** Two of four need not meet a majority of the next three or five, and every move passes through four. | Reading. A test shows the commit; the loss itself was only reasoned. | `Followers.countOwnDisk` makes it three. Reads are confirmed by our own count. |
| Restoring a snapshot throws if this node is a voter in the first members and not in the snapshot's, or the reverse. | The simulation, and a fault run | The first members are the snapshot's. |
| A restart takes the last change of members as proof that the one before committed. 0.3.0 repeated its members in every term. | Reading | Those repetitions are read as empty entries. |
| A refused pre-vote does not teach its term, so the only good log can never stand. | Reading | `Elections` learns it. |
| It steps back one entry a round trip, and never below what a wiped follower once had. | The spike | `Followers.rewind` |
| A node that replays its own removal stops, even if it was added again. | Reading | Changes name nobody. |
| Its log is a ring in the heap, and a snapshot can move the ring's start backwards. | Reading | Entries keep their bytes only briefly, and we compact it ourselves. |
| Timers are whole seconds, and it syncs inside its handlers. | The spike | Its timers are dropped. Writes are queued, and answers wait for them. |
| Handlers log and swallow what they throw. | Reading | The simulation fails on such a line. |

The price is that we use its `impl` classes, and that it does less than a library usually would. It keeps terms, votes, log
matching, the commit rule and the changes of members. Timing, confirming reads, handovers and moving snapshots are ours. Check this table
against any new version. **None of these has been reported upstream.**

The simulation found two faults of our own in its first 2,500 seeds. A leader that had logged its own removal held the best log
after a blackout, and could not stand; it now hands over first. And the reading of 0.3.0's repeated members was also applied to new
entries, so replicas disagreed on what an entry was. After that, 3,400 seeds passed.

| Planted in the simulation | Seeds of 100 that fail |
|---|---|
| Acknowledging before the sync | 29; none, until it learnt to crash a group at the moment of an acknowledgement |
| An old answer confirms a read | 23 |
| Trusting any disk; voting from an unproven one | 21; 8 |
| The leader counts what it has not synced | 7 |
| Voting before the sync; committing on two of four; ignoring a refused pre-vote's term | None. Each has a test of its own, which fails. |

It does not tear writes, or cover `resumeWithout` or a follower's sync on the event loop.

### Fault runs

Each on one machine of 4 or 8 cores, with fresh seeds. The last five had the final pacer. The first, on `195f876`, hung in its moves, on the second fault of the table above.

| Shape | Minutes | Faults | Seed | Result |
|---|---|---|---|---|
| compact | 4 | 68 | 123915088080313 | right |
| tidewell | 4 | 133 | 56107116598786 | right |
| tidewell, five replicas | 4 | 112 | 22341231649146 | right |
| compact, disk faults, a million actions | 4 | 60 | 273991753133054 | right |
| tidewell, moves and blackouts | 4 | 125 | 253010559167160 | right |
| tidewell, resizes and power cuts | 2 | 41 | 224753839649890 | right |
| compact | 3 | 41 | 75526884389498 | right |
| compact, kills, pauses and partitions | 4 | 32 | 185146789371945 | right |
| compact, disk faults | 4 | 9 | 153994719910 | right |
| compact, TLS | 5 | 66 | 204365081129710 | right |
| tidewell | 5 | 145 | 193251110658878 | right |
| tidewell, five replicas, disks and moves | 5 | 67 | 192939670781051 | right |

On three separate machines with TLS, seed 236106129237962 was right too, with 364,116 writes in four minutes. It had four power losses of all
machines at once (one in a partition, after which a disk was rolled back), two of one machine (one with a wiped disk), a pause and two more partitions.
The `fleet` shape had no fault run.

The four planted faults of the disk rule and of moves were each caught.

## The formats

Segments and the mark are unchanged. Entries and seals have a new form, and `replication.upgrade` reads 0.3.0's as they are,
so nothing is converted. The vote file's version rose only so that 0.3.0 refuses the folder. `EarlierReleaseTest` opens a group that 0.3.0 left after a move.
`lab/upgrade/run` from 0.3.0 lost no write, but was not right: 1,342 `wrong_records`. The one that was opened differed only in where a prefix
scan ends, which had changed the same day. It [passes now](bugs/K57-the-upgrade-check-had-no-pass.md).

What it left is taken up in [the cost of an entry](cheap-entries.md).
