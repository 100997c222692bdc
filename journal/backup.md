# Backup and restore

The only backup was to stop every node and copy its folder. A position is no consistent cut, since messages carry no clock and repairs publish at old positions.
The options that were not chosen below are argued, and were not built.

## The cut

| Where commit times travel | |
|---|---|
| In each `Envelope` and `Batch` | Misses postings, which are commands that a node routes, and tells a new leader nothing of what the old one had promised |
| One clock for each node, on every link | Chosen. The engine knows nothing of it, and votes carry it too. It is a frame of its own, so the handshake of an earlier release can still be read |

The time is a batch's last put. No stored format changed, and a checkpoint knows its own time. A receipt travels through a client, with no clock.
So under skew a cut can have a citation without its source, and the redo asks about it as after a resume. After a clock that was days ahead, commit times only count until real time has
caught up. The latest cut is right meanwhile, but `--at` means little.

| How an idle group moves the cut on | |
|---|---|
| An empty batch every few seconds | 1,000 entries a second at 2,000 partitions, and no group would sleep |
| The leader's word | A deposed leader, or a successor with a slower clock, makes it false |
| Its word, confirmed by the next heartbeats | Chosen. The majority has then seen the time |

A partition without a leader stops the cut for all. Restoring the others to a later time would be a resume of that one, which the engine survives, but no longer a power cut.

## The objects

| Question | Chosen | Not chosen |
|---|---|---|
| What holds batches while the store is away | The Raft log. Past its end a new base follows a gap | A queue, which needs a bound and a hook in every apply |
| The unit of upload | One file for each node and round, with an index | One for each group: 1,000 requests a second |
| A new leader's history files | It trims its own at the end of the last base, and compares a checksum of the record there | Its whole store, since no two replicas' files match |
| Where a restore's name is kept | In the data folder, and in the secrets for empty folders | In the secrets alone, by which a drill on the same machine would stop the real nodes |

The backup's history is never merged, so a restored store begins with several files for each hour, and merges its runs as it goes. That was not tried at thirty days.

### Rot

Bases share history files, so one that had rotted spoiled every later time, and nothing noticed.

| Option | |
|---|---|
| Upload that file again | Replicas have merged it into others by then |
| `backup check` leaves a mark for the leader | Somebody has to run it, with the right to write |
| A full upload every week | It writes what a scrub only reads, and doubles the room |
| **Each hourly base first lists the last one's files, and reads a twenty-fourth of them** | Chosen. On damage the group goes up whole. Idle groups and jars are checked too |

The price is one reading of the backup a day. The times between the damaged file's base and the new one stay listed, and are refused. A gap would say so sooner, but would outlive a file that is put back.

## The restore

Each store gets one more batch, which the first leader takes for a [resume](a-loss-is-a-question.md). Serial numbers, repeated requests and open effects then follow the rules that were there.
The hold is new, and is a flag of its own: the question about the loss may stay open for a day, and mail cannot. Raft's first snapshot now has the term of the store's last batch, or batch ids would recur.

Webhooks wait for the same release. Later revocations are taken from every incarnation that ran after the cut. They are compared by what they revoke, since each incarnation numbers its own repairs.
Each machine of a restore works that list out for itself. So they can differ if the old cluster goes on revoking meanwhile, as in a drill.

## What the checks found

| Check | Found |
|---|---|
| `lab faults --restores`, second run | Listing an effect that two repairs had withdrawn threw, and spoiled its partition's machine. 300 simulated restores had not met one |
| Its third run, against SeaweedFS | 88 bookings were sent again, and their twins voided 0.1 s later. The cut fell into a round of netting. Its effects could no longer be twins, and the round ended before the coordinator had given it up. Resumes had that bug too. Such effects now go to a person |
| Reading the code | Damage after the cut, or to one head, refused every earlier time too |

A three-minute `lab faults --backup` once met its time limit, and its logs were not kept. The same command on four busy cores was right, and took six minutes with its checks, so the limit is the likely cause.
Three minutes of `--restores` were right too: two restores, one amid a repair, with 892 effects held.

300 seeds with a restore at a random commit time passed. With `commit-clock-hears-nothing` planted, 2 of 30 failed.

## Many partitions

2,000 idle partitions, one replica each, on two nodes and four cores that other work kept busy: the lag was 2.3 to 3.6 s, at two files of 16 KB for each node and round. `restore` took 42 s.
Then the redo did not end in three minutes, and only 1,272 first bases had gone up, two at a time on each node. A node with many groups now uploads up to 16.

Each partition that reported its loss began the redo anew, and each brief lists every loss in JSON. The coordinator's steps now wait for what the last one sent. In the test kit:

| Partitions | Bytes to and from the coordinator, before | After |
|---|---|---|
| 100 | 62 MB | 6.4 MB |
| 300 | stopped after a minute | 27 MB |

That was not enough. Four things still grew with the square:

| Cause | Now |
|---|---|
| Each report began a new epoch in every partition | A round waits for as many reports as all before it had, or until they stop coming (`LossReports`) |
| A loss took about 100 bytes of each brief, and each leader had its own map | Differences, and one copy for a node (`Losses`) |
| Each partition pinged every other: five minutes, at their pace | Not after a restore, whose cut is consistent |
| A round of briefs went out at once, and again before its answers came | Partitions take turns, at 10 MB a second |

| 2,000 partitions on four cores, where the idle cluster takes 3.5 | The redo |
|---|---|
| With the first three | Open after 300 s. With the backup switched off, 70 s |
| With all four | 60 s, which ended 35 s after the nodes were ready. The 2,001 first bases went up meanwhile |

These are single runs on a busy machine. A revocation that changes nothing took 8 s there.

Briefs still total the square, as a revocation's clock values do. One loss for all would be linear, but must begin at the last commit of the idlest partition, and every read since would be checked.
Sending each only its peers' losses gains nothing where keys are hashed.

## Figures

`lab bench backup --no-references --warm-up 15` at 4960d8f4, on 32 quiet cores, to a folder on the same disk, under 25,000 writes a second. One run each.
The first was right. The second met its time limit after the repair, so it was **not checked**.

| History | `backup_lag_s` | p99 with; without; in the first backup | `restore_s` | `restore_command_s`; `disk_write_s` | `verify_s`; from the backup |
|---|---|---|---|---|---|
| 0.9 million | 2.4 | 18.8; 19.7; 23.2 ms | 3.3 | 1.39; 0.20, for 346 MB | 47.6; 34.3 |
| 9 million | 2.3 | 16.4; 17.8; 40.2 ms | 3.6 | 1.66; 0.72 | not reached |

**A restore is short of half the disk's speed:** 14% and 43%. The added history went at more than the disk's speed for one writer, so the rest is the replay of up to 128 MiB of log
for each group. In a profile, applying it and writing its index were each about a seventh of the CPU outside the compiler, and fetching the bases a twentieth.
Since then the coordinator's later state is read beside the partitions, batches are decoded ahead, and stores are linked into place side by side.
Bases every 16 MiB would cut the replay, but their history files are never merged, and there would be eight times as many. Nothing paces a first backup, which doubled the p99 for its four seconds.
