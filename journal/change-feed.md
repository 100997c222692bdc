# The change feed and the mirror

A firm that copied Unpick into PostgreSQL by following `export/history` summed to 200 million against a true 10.8. A repair adds
no actions, so it never saw one. The feed had to include repairs, survive crashes on both sides, and leave the repair's speed alone.

## Where changes come from

| Option | Why not, or why |
|---|---|
| Actions, plus each repair's listing | A follower would have to fold counters and revisions as the engine does, and the feed would hang on the engine's inner formats |
| A ring in the leader's memory | Free, but every failover would mean copying every row |
| The Raft log | It is cut at each snapshot, and the test kit has none |
| **The row puts of each batch, copied into that batch** | Chosen. One line where a batch is sealed sees writes, calls and repairs alike. With no follower it is one test of a flag |

**Values or only keys?** Both ran, twice each, on the night at 25,000 writes a second. The keys-only build is `ChangeLog.INLINE_BYTES = 0`.

| | Keys | Values |
|---|---|---|
| `log_bytes_per_action` | 836, 802 | 823, 881 |
| `live_cores` | 4.3, 4.3 | 4.3, 4.5 |
| `repair_s` | 63, 69 | 75, 74 |

Keys may be a little cheaper, but a later run with values took 49 s, so noise decides nothing here. Values won on meaning: a follower sees states that
were committed, and never an invoice from one moment with its lines from another. Rows over 64 KiB go by key, so that no entry doubles.

## A cursor that cannot lie

The first design was a batch number and an incarnation, which a restore would have had to remember to raise. Instead each entry is
stored under the mark that it follows, and a mark has a hash of the way there. A cursor that was trimmed, or comes from a history that a restore or
`replica resume` has lost, simply finds nothing, and the follower copies again. One case slipped through on paper: a large row is read as it is now,
which can be later than both the cursor and the backup. So the cursor also carries that later mark until it has passed it.

Followers get one opaque cursor for a service, and `reset` is for the whole service, so they know nothing of partitions. A split is not built. Its
child would inherit the log with the store, so it can go on from its parent's place, with each side leaving out the other's keys. Until then a partition
that a cursor does not know is copied from its start.

Followers have no names, unlike PostgreSQL's replication slots, so a forgotten one cannot fill a disk. The price is a log that is kept whether or not it has been read.

## The mirror

The cursor commits with the rows. A second copy marks rows in place and sweeps the rest at its end. Swapping in fresh tables would break the views on them.

On an 8-core machine that held everything, the first seven full runs were right within 0.6 s of the repair. On a later build, whose
leaders took a second or two to answer, three of five runs fell 10 to 16 s behind, and one was right only 7.0 s after the repair. An answer held 256 KiB
for each partition, so a slow round trip capped the rate. With 2 MiB for a page, six runs were at most 4.2 s behind, and right within 0.6 s.

A profile of one repair gave 211 CPU s to the nodes. Of those, 0.4 logged changes and 0.2 read them on partitions' threads, 2.3 made JSON, and 1.2 forwarded
answers. Storing and replicating the log cannot be told apart there. Yet on a full machine the repair takes far longer with a mirror, since it gets only the CPU that is left.
With the nodes on six cores at 10,000 writes a second, and the mirror and PostgreSQL on the other two, it took 49, 51 and 56 s against 39, 41 and 45. The profile
does not explain all of that. The disk was shared. A machine with cores to spare has not been measured.

## The mirror beside a repair

`./unpick lab bench night --history 0 --shape compact --node-memory 4g --warm-up 20 --no-references --mirror URL`, on 8-core AMD EPYC virtual machines. Each held the nodes, the
load, the mirror and PostgreSQL 15, and had no CPU to spare. Every mirrored row was compared afterwards.

| | 354,000 actions, 25,000 writes a second: six runs | `--scale 0.02 --rate 1000`: one run |
|---|---|---|
| First copy | 10 to 15 s | 2.6 s |
| Rows at the end | 1.05 million | 34,000 |
| Furthest behind, before the repair | 0.4 to 0.6 s | 0.2 s |
| Furthest behind, during it | 0.9 to 4.2 s | 0.2 s |
| Right after the repair | 0.3 to 0.6 s | 0.2 s |

Give the mirror and PostgreSQL a machine of their own. Sharing one, the repair took 31 to 59 s, against 27 to 41 in four runs without them, and live p99 meanwhile was 0.3 to 2.3 s against
0.2 to 0.5. A follower adds about 5% to the log bytes of a repair, and [some CPU on the nodes](#the-mirror).
