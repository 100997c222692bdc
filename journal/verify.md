# Verifying a repair

The oracle needed stopped nodes, all history, no half-published repair, and every row in its heap. So it could not judge a cluster that was in use, or older than its retention.

## The starting rows

Once history has expired, the replay has to start from rows. They can be derived: a cell had what its first retained set replaced, or else what is stored, less the adds.
From the copy that is being checked, that is circular. A wrong cell that nothing sets, or a wrong counter that only gets adds, goes into the start and comes out equal.
So they are derived from a second cut, from just before the repair. That is sound only while nothing before the start can have changed between the cuts, which is so while the horizon has moved by less than the
day that expired actions are kept. Otherwise it uses the same copy, and says `incomplete`.

## Starting late

By extrapolation, replaying thirty days of the brief's history takes eight days, however recent the damage. Starting at the repair's earliest action would have to trust the index, and a request that the engine has missed is just what the check is for.
The orders need no such trust. So the replay starts at the earliest time that they name (`Reach`), with rows from the backup's cut before the repair (`LateStart`). Each way in which that could prove less has a rule, and a test in `LateStartTest`.

| It could miss | So |
|---|---|
| A stray cell or counter | The starting rows are never from the copy that is checked. With no earlier cut, all is replayed |
| A revision before the start, or one that has gone | All of those must be equal in the two cuts |
| An action that is exempt, since its caller or a read of its own lies before the start | The start moves back to the earliest of those. A fixed margin of a receipt's lifetime would always have cost that day, and missed a call that had waited longer |
| An old action about which the revoked principal had decided | Its orders count too, and so do those of every repair since the earlier cut |
| A write from before the start that the earlier copy lacks, and that the repair has lost | The start is no later than the first action that this copy lacks |
| A new serial number that an old action has | A repair that draws one is replayed whole |
| A database's transaction whose own clock was far ahead, or a change after a loss | Such a cluster is replayed whole. These two have no test |

A late replay never says `wrong`. If it finds anything, all is replayed, so it adds no false alarm. What it does not check is the past: an error that an earlier repair left in both cuts. The report says so, and `--all-history` checks it.
With three of those rules taken out, five of the tests failed. Behind 100 and 1,000 older actions it reads 70 and 73 records, where the whole replay reads over 2,000 behind the second.

For one run of 200 seeds the simulator also gave each verification some earlier copies. 199 of them started late, and none of those needed the second replay.

**A second person then tried to make it sign a wrong result,** and found one way by reading. It took the earlier copy to have every action from a second before its time, which a partition whose clock is behind breaks. The rule above replaces that margin.
After that, faults were planted in 633 repairs of 150 seeds that started late: a repair that did nothing, anywhere or in one partition; a revision that was dropped, or given its old run; a row that was deleted, or put back.
The whole replay called 3,113 of those copies wrong, and so did the late one, each time. In 19 repairs the late one said `verified` where the whole one said `incomplete`, since older actions were in doubt (five were looked at).

On real nodes it first never started late. A revocation notes each partition's clock value, to cover what slips in behind it, and an idle partition's is old. What counts is the first action after that value.

**What this does not gain.** It has not been timed.

- Both cuts are still copied whole, and now two where one did. So it is tried only if it saves half of the time in history. Fetching only the later slices is next, and a second replay would then have to fetch the rest.
- `lab bench old` has its history *after* the damage, so it is as slow as before, and misses its target of 1.5 times. Without trust in the index, each later action must be read at least once, since any may have read a wrong value. The study's scan for the closure would only make that pass cheaper.

## A repair that is half published

| Option | Why not |
|---|---|
| Wait for a moment when none is | An overtaker ends inside another repair, and one in an outage can stay open for hours. From a backup such a moment is still preferred |
| Strip its revisions, and judge what ran before it began | Live actions have read its values, and an overtaker's whole damage can be later |
| **Leave out the keys that it has reached,** their readers, and the keys that they call | Built. The rest is judged in full, rows included |

## Memory

Rows, the pasts of rows that are read at earlier points, serial numbers and the closure each spill to scratch stores. The set of watched rows became a Bloom filter, where a false positive only costs room.
The night under 4.07 million actions verified in a heap of 256 MB, on three cores shared with its cluster. Reads of spilled rows were 28% of the samples. Another 27% were the second replay,
which judges revisions that later repairs replaced. **That one is still serial,** and will bound the time for long histories.

## Speed

One run of `lab bench backup` at 4960d8f4, on the night's 0.93 million actions and the live ones: 47.6 s from the running cluster, and 34.3 s from the backup.
At ten times the history the run's time limit cut it off, so there is no figure.

## The cut

The first design armed a time on each node, and had each replica take a checkpoint just before its first later batch. That needs a hook where batches are applied, and state in nodes.
Instead each leader streams a snapshot, the latest of their commit times is the cut, and each group's batches up to it are fetched while the files still arrive. Nodes keep nothing between requests.

## False alarms

A signed report that blames a right repair is a wrong answer. The simulator now verifies at random commits, from the groups' own stores. It found these:

- A call that was withdrawn while it waited can run before its parent has switched.
- While repairs are redone after a resume, the stores really are wrong. It refuses.
- A resumed coordinator can lack a stop or an unblock without lacking a whole repair (4 of 1,400 runs with losses and stops). It can also lose a decision and note nothing.
  At first verify inferred such a loss from the shape of the redo, and refused. A partition's loss at the same time hid that shape, and the decision was reported as an error.
  The coordinator now stores when it was found to have gone back. After that a replay that agrees is reported, and one that differs is refused.

But its services use only what the oracle already knew. So for one run, each repair that the test kit's own tests finish was verified too. Of 1,814, 12 were called wrong and 19 were refused or threw.
Most of the 19 were right refusals. The rest, and a reading of the code, showed five rules that the oracle had never needed:

| Rule | Now |
|---|---|
| Bundles of reads, which any agent that reads much makes | Judged |
| A counter's range, and the guard of a large add | Judged |
| Tables and fields that a rollback has removed | Judged |
| An amended item that has moved in its list | The model's own function says where it went |
| Code that 0.3.0 never kept | Taken as recorded, and counted in the report |

A new rule in the engine that the simulator cannot draw will fail in the same way.
