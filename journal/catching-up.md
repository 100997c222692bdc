# Catching up without copying the store

Snapshots were meant to skip the files that a follower has, and a test showed JRaft's copier doing so. Yet a follower that
had been away for a minute was seen to copy its whole store. The test's files had the same names on every replica. The
store's do not: each replica seals and merges at its own moments, so that they do not all stall at once, and names its files
at random. Only a bulk load, which every benchmark starts from, or an earlier snapshot gave two replicas a name in common.
At thirty days, a short outage would have cost 130 GB.

| Option | |
|---|---|
| Seal and merge alike everywhere, and name files by content | Dictionaries, merges and expiry would all have to be deterministic, and replicas would stall together. Not built. |
| Keep the log for as long as a follower is away | It covers the rows too. But JRaft cuts the log at the snapshot before last and has no hook there, and a start reads the whole log. Not built. |
| Let neighbouring files overlap | No rewriting, but a new stored format, and every merge would have to drop duplicates. Not built. |
| Keep the follower's history, and trim the leader's two files at the joint | The stored format is unchanged. Chosen. |

`CatchUpBenchmark` sends 1,200 MB through Raft, stops a follower, and sends 100 MB more. Three replicas in one process, at
low priority on a busy machine, one run each:

| | New on the follower | Time |
|---|---|---|
| JRaft's copier | 1,293 of 1,293 MB | 9.6 s |
| Grafting | 74 of 1,274 MB | 1.5 s |

Two things needed care. Segments are joined without decompressing if their *family*, the number of their dictionary, is
the same, and each replica counts its own. Fetched segments are renumbered, or a later merge would have made them
unreadable. And after `replica resume` a returning disk can hold a history that the group has lost. A whole copy used to
heal that by accident, so the record at the joint is compared.

Owning the copier also removed a special case. JRaft's replaced the follower's snapshot before anything had checked the new
one, so a follower that received damage had to throw everything away. It took any error for damage, a full disk and a
later format included.

What remains: the current rows are copied whole, the straddling run can be 8 GB, and a change of leader starts the fetch again.

## The scrub

A checksum helps only if somebody reads it while a good copy is left. Each replica now reads its store once a day, which is
1.5 MB/s at 130 GB. Stopping at once on a finding, as a failed read does, would let the scrub halt a group that was
serving well: beside one dead replica, or with two that have rotted. So a finding only marks the replica, and it leaves
when the group can spare it. Reading past the file cache would be better, but the JDK offers that only as an internal option.
Old history is seldom cached.

## A follower ahead of its leader's snapshot

A fault run left a refilled replica catching up for three minutes beside a healthy leader. It had fetched a snapshot from the previous leader, newer than
the new leader's. It accepted the older one, could not match the entries after it, and was sent it again. A leader now takes a new snapshot when a follower
accepts the same one twice. Our first test copied a whole folder and passed without the fix: the follower must have the snapshot and no log.

## A refill that never ended

Five replicas held 266 MB, a wiped one wrote 10 MB/s, and its peers restarted in turn, each every 20 s. At eb0069d9 it had fetched 812 MB after 94 s, had begun again
11 times, and had not ended. Each new leader offered files of its own, and all others were deleted.

| Option | |
|---|---|
| Keep fetched history, and graft the next source's onto it | Built. Not enough: the rows are about half of this store, and still come whole from each source |
| Fetch rows by key range from any replica | Ranges would be of different moments, and need a log that reaches back to the first. Not built |
| The source keeps one snapshot across its restarts | No leader's log reaches back to it by the end, so a second whole copy follows. Not built |
| Stay with one source, whoever leads, and take its latest snapshot each time | Its later snapshots share most files, so each round is shorter. Built |

A follower lends its snapshot only while it follows the same leader in the same term, and has applied an entry of that term. So it cannot be of another history.
The refill waits for an absent source for as long as it has run, from 2 to 60 s, and so waits longer after each change. A source that stays away costs the rows, and the history file that was under way.

The same scenario now ends after 44 s with 277 MB fetched, where an undisturbed copy needs 27 s. That is one run, on five shared cores.
A file that has arrived whole is marked so, since each new attempt used to write its last 17 MB again, and read all of it.

We expected MicroRaft to refuse an offer that ends before the follower's snapshot, in an earlier term, and wrote a case for that. Removing it failed no test: the library accepts such an offer.

**A copy is short of half the disk's speed.** On 32 quiet cores, a node that had just started fetched and checked 806 MB over loopback in 2.7 s, or 0.3 GB/s. `dd` wrote and synced 1.5 GB/s there.
That is one run, with no profile. One thread fetches, syncs and checks each file in turn, so fetching several at once is the thing to try.
