# Elections that end on slow disks

## The problem (N4501)

Three nodes had 600 partitions, and disks that did one sync in 8 ms. They served their load with ease. When one node was killed, 1 of 603 groups was led for as long as anybody watched, and terms rose by 130 a second.

Each vote was a sync of its own. Two hundred of them outlasted the fixed round of 1 s, so each candidate began another term, which took more syncs. Sound leaders then waited behind those, stepped down, and joined the queue.
Each new leader also rewrote its file of reigns on every replica, with two syncs, ahead of its first write.

## The rules

| Rule | What it removes |
|---|---|
| A vote goes into the node's shared log, like an entry. It moves to the `vote` file when the replica tidies. A replica joins that log as it opens | Any number of elections cost a node a few syncs |
| A candidate that nobody has refused asks again in the same term, [seven times at most](bugs/a-candidate-for-ever.md). Its time runs only once its own vote is on disk, and a voter's once its vote has left | A slow disk causes no new term, and so no more syncs |
| Tidying and saving reigns take turns, four at a time in a node, and hold up no write while they wait | The shared log waits behind four syncs of theirs, and not hundreds |
| Without a leader, members' turns move apart by twice the slowest write | Five voters no longer split every vote |

## What failed, or was not built

- **Adding up the votes of several askings.** That was the first draft, and is unsafe with four voters or more. A replica that has lost its disk waits for 2 s, after which it counts on its votes being void. So a `Ballot.Round` counts only its own.
- **Asking for votes while one's own is still being written.** It would halve an election. But a candidate that then crashes can stand in that term again with a shorter log, and a voter repeats its grant without comparing logs.
- **No back-off.** With five voters and writes of 2.4 s, all 4 seeds took several terms, and one had no leader in 30 s. With turns one write apart, 6 of 50 still had none. With two, all of 100 had one within three terms.
- **A bound on a node's elections at once.** It would slow every failover on good disks, and a node cannot bound the votes that others ask of it.

## Measured

One run each, on cores that other work had crowded.

| | 4ce618cff | Now |
|---|---|---|
| One node killed, 600 partitions, 8 ms: the longest write | Over 100 s, by the outside check | Under 0.5 s |
| All three killed and started, 150 partitions, 20 ms: every group led after | None in 304 s, and 11,700 more terms | 116 s, and 700 more terms |

With 600 partitions and 8 ms, every group was led 175 s after a first start, and 211 s after a reboot of all three. Neither was run on 4ce618cff, and nor was an upgrade on such disks.

## What is left

- **A start is as slow as its syncs.** Opening a replica takes nearly 40, most of them its store's, so 600 on such a disk take three minutes. Up to 48 open at once, and the groups that are open already lose some leaders meanwhile.
- A leader still gives up on followers whose one write takes over 3 s.
- A replica that has just cut or compacted its log votes with a sync of its own, until it next tidies.
