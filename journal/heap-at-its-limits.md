# The heap at its limits

The question was what else a leader holds that grows with partitions, names or backlogs. All runs had three replicas on crowded cores, and each was made once unless a count is given. So the times show only that it ended.

## Tried

| Load | Heap | What broke first | Recovered by itself | With the fixes |
|---|---|---|---|---|
| Revoked names | 512 MB | In 0.7.0, the heap at 15,000 names and 96 partitions | No | 100,000 names with 249 partitions, and a kill ([how](shared-revocations.md)) |
| Lines of one key, read only later | 256 MB | In 0.7.0, the heap at under 700,000 | No | 700,000 in 186 s ([how](far-visits.md)) |
| 500,000 keys, each read only later. The leader is killed every 25 s | 256 MB | Not run without the stored visits | | Done in 264 s through 9 kills, with 48 to 74 MB held. 300 sampled rows were right |
| 500,000 rows that another service looks up later, with the same kills | 256 MB | Nothing, but 89,536 sweeps piled up | | Done in 212 s through 7 kills, with up to 111 MB. The sample was right. Sweeps have been bounded since |
| 1,000,000 such rows, with a kill every 40 s | 256 MB | Nothing | | Done in 543 s through 12 kills, with up to 93 MB in the samples that were read. The sample was right |
| A million amendments | 256 MB | `amend` gave up after about 300,000 lines, when the partition had no leader for a while. No node stopped, and the leader held up to 113 MB | The command says how to go on | No verdict. A second try was not finished |
| Forwarded writes of 200 KB, from 190 clients | 512 MB | Nothing, in four runs | | The same |
| The same with a look-up, whose source pauses for 3 s | 512 MB | The leader's heap | No, it exited | The surplus is `overloaded`, in two runs ([N1603](bugs/N1603-edits-are-not-weighed.md)) |
| The same without one, while the leader is killed and the coordinator paused | 512 MB | Nothing | | The same |
| 40,000 steps for a provider that takes a second, from 48 partitions | 1 GB | In 0.7.0, live charges waited for over 79 s | Not while it was watched | 2 s at most |
| Postings of 5 KB to 64 silent partitions, in a unit test | | Each pair could have 4 MiB in flight | | A leader's lanes share half of its memory (`FlightRoom`), and at least 1 MiB |

## Still bounded for a partition, or not at all

These were only read.

| What | Bound |
|---|---|
| Amendments to calls that have not run yet (`repair.Amendments`) | None. All are in the heap, and a new leader loads them. A repair behind a million waiting calls would meet it |
| Rows that waiting actions have fetched (`FetchedRoom`) | 16 MiB for each partition |
| Small writes that wait for a look-up or a leader's start | 50,000 for each partition, for some seconds |
| A repair's visits, and again its sweeps | An equal share of the node's, but at least 2 MiB for each partition and epoch |
| Attempts in flight | Each lane may always have one, so very many pairs of partitions with large postings add up |
| Forwarded commands that are not decoded yet | 32 MiB, whatever the heap |

A queue whose far end is in the store can load a page and store it again in each turn, while its first work waits. That takes one position with visits of several keys that outweigh the queue's bound. It wastes entries, and changes no result.

## Seeds

With long outages, 4 of 389 fresh seeds failed `OutagesHoldUpLittle`. With the tiny caches' bound on the queue taken out, so that next to nothing was stored, 3 of 388 did: 722144, 722225 and 722238 fail both ways.
722345, and 721011 of another 50, failed only with it. In neither did a stored visit hold a switch up. In both, the rounds took a partition that was up for absent, on and off. They are not traced further.
No seed gave a wrong value. 150 plain seeds passed, and 50 each with restarts, overtaking and losses.
