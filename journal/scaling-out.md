# Scaling out

The target: four times the machines give three times the writes and three times the repair rate, up to 300 processes.
The runs are among [the earlier figures](earlier-figures.md#separate-machines).

## What is scaled

A partition is one thread, so more machines help only if there are more partitions. `--regions` repeats the five services, and
the curve gives each machine one region: 15 processes. The damage and the live rate grow with the regions. The firm's rows, the
coordinator and the one tariff table that every region reads do not.

At first only four machines could be had, so the first curve has 1, 2 and 4. With one machine, all three replicas share it and replicate over loopback,
which flatters the point that the others are divided by.

## First measurements

On `7012acc`, with machines of 4 cores, TLS and heaps of 512 MB. Every run was right. One of the four machines was much slower than
the rest, and is marked.

| Machines | Processes | Most writes a second | Repaired actions a second |
|---|---|---|---|
| 1 | 18 | 28,796 | 6,483; 3,815 on the slow one |
| 2 | 33 | 55,031 with the slow one | 10,150; 5,315 with the slow one |
| 4 | 63 | 104,845 with the slow one | 14,965 and 13,171, both with the slow one |

A repair ends when its last partition does, so it runs at the pace of the slowest machine. The same two runs would support a
ratio of 2.0 or of 3.9, depending on the machine that stands for "one". A curve is worth something only if it says which.

## What was suspected, and what it was

| Suspect | Finding |
|---|---|
| The load generator | A wrong guess, at this size. It took 1.1 cores at 104,000 writes a second. `ramp --senders` was built for it before measuring, and only the 24 machines used it |
| The coordinator | No. Its three processes took 0.26 to 0.29 cores in a repair, with 5 partitions or 20 |
| A hot partition | Not at this size. The first region's `orders` holds the tariffs, and took 0.71 cores where the others took 0.52 to 0.70 |
| The cost of an entry | Yes. See below |
| Small heaps | Yes, for writes. See below |
| The cipher | Yes, and nobody had suspected it. See below |

**A quiet group is not cheap.** At 1,000 writes a second, a machine was 56% to 85% busy, the start-up drill included. It could take 26,000. A leader with 400
writes a second used 22% of a core: 13 in its event loops, 4 in the replica's thread and 3.5 in Raft. The profile is flat. Each of about 90 entries a second
costs some 25 wake-ups in three processes, however little it holds, and the repair gets what is left.

**Heaps of 256 MB halve the writes.** With one region on three machines, a leader had a full collection of 200 to 270 ms every 15 seconds at
first, and more often as the rate rose. Writes peaked at 58,519 a second and then fell. With 1 GB there was no full collection, and 119,375
were acknowledged at the highest rate tried.

**AES without the optimising compiler.** A host with more than two nodes a core uses only the quick compiler. That had been measured on loopback,
where there is no TLS. The AES and GHASH intrinsics belong to the other compiler, and a profile showed both running as plain Java.

| MB a second, in records of 4 KB | Quick compiler | Both compilers |
|---|---|---|
| AES-256-GCM | 38 | 2,691 |
| ChaCha20-Poly1305 | 166 | 1,209 |

Such nodes now prefer ChaCha20 (`390cc46`). A native TLS library would be quicker still, at the price of a binary for each platform. It was not tried.

## Up to 363 processes

On `1c35bf8`, with 6, 12 and 24 machines. The two sets of six were different machines. Every run was right.

- **The slowest machine sets the pace.** In the slower of the two largest runs, 817,000 of 848,000 actions were drafted after 9 s. The frontier then waited, at
  most looks, for one `orders` partition. Its machine was 95% busy, with 7% stolen, while most were near 75%. Leaders are spread by count, and nothing moves one off
  a slow machine. That is the next thing to build.
- **A process for each replica costs two thirds of the repair rate.** The same machines, partitions and damage repaired 2.9 times quicker with one process a machine, at 6
  and at 24. Such a process has the optimising compiler, and shares threads and connections among its replicas. Those causes were not measured apart, and it had a longer warm-up.
- **The coordinator is still not the limit.** It took 0.33 to 0.36 cores with 30 or 60 partitions, and 0.47 to 0.50 with 120. The tunnel took nearly as much again for its packets.
- **Overload lowers throughput.** Past the peak, acknowledged writes fall. A step that begins behind its time counts too few, so only the peak means anything.
- **A rejection can wait for seconds.** Each refusal of over a second was a `scan` that ended as rejected: 7.9, 2.0 and 1.9 s. The likely cause is the rule that a rejection
  after reading a cell under repair is retryable, which holds until that cell is published. This was not confirmed.
- **ChaCha20 made no visible difference to a repair.** Four machines gave 14,532 actions a second after it, and 13,171 and 14,965 before, on other machines and an older engine.
  The change rests on the cipher's own figures.
- **`status` is slow to see a cluster this large.** One node opens TLS to all the others, and it took 30 s of asking to go from 13 nodes to all 363, while they were still starting.

## Placement resonates

Automatic placement deals replicas to hosts in turn, and `fleet` repeats every five groups. On 5, 10 or 20 hosts, three in five would get every `orders`
replica. This follows from the rule, and was not run. Changing the rule would move the replicas of existing clusters, so the benchmark's page warns of it.

## Changes to the harness

- A benchmark on other hosts excused mails with unknown outcomes, as if it had killed leaders. It kills none, so it no longer does.
- It said that host 1 needs `data/n1*`, which from ten hosts on names other hosts' data too.
- It asked for all data back. The check needs only the stores, without Raft's logs.
