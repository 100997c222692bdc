# Empty and rolled-back disks

Raft assumes that a disk never forgets. In a spike, wiping one follower lost 100 acknowledged writes: it voted for a
replica that lacked them. A replica can forget three things, and each breaks Raft by itself: entries that it
acknowledged, a vote, and its term (it would then help a deposed leader to commit).

## Options

| | Cost |
|---|---|
| Gate only replicas that start empty | Misses a restored copy, which looks healthy. |
| Gate every restart | A restart beside one dead replica halts the group. With a kill every second, that is always. |
| Gate every restart, unless a mark in memory-backed storage proves the disk current | One small write to tmpfs for each append. Chosen. |

The mark names the term, the vote and the last entry, and the disk must hold them. A counter on both sides was simpler,
but a copy of a live folder can hold a new counter beside an old log. The mark is found by the folder's path. An
identity stored in the folder fails on: stop, copy, wipe, run, restore the copy. The old identity's mark still matches.

The mark also settles what a log cannot: whether its broken end is a torn write or a damaged, acknowledged entry.

## One floor for every case

First boot, a restart of all machines, and a single wiped disk looked like three rules. They are one. The replica learns
a *floor*, a term and a log position at least as high as anything that it can have promised. It gets that from a leader
that a majority without it has just confirmed, or else from all members. It spends its vote in that term, votes only for
logs that reach the floor, and is current when its own does. First boot is a floor of zero.

Two details came from working through counterexamples, and no test forces either race:

- A leader reports the end of its log in memory, not on disk, because it sends entries before it syncs them.
- With five replicas, a confirmed leader is not enough. X votes for C and forgets it. L is confirmed by B and D, and X
  follows L. D now votes for C, who wins with X's old vote, while L still commits with B and X. So a vote counts only for
  2 s after it was asked for, and X waits that long before it asks. With three replicas the confirming majority includes C.

A third came from the simulation (seed 500236). Until a group has a log, each replica takes its members from its own cluster file. Three
replicas became five just after the first boot, and each list elected a leader in term 1. So blank replicas must also agree on the members.
If they do not, the group waits until the files agree and the nodes are restarted.

## Checked

`DiskRuleTest` leaves an entry on only the leader and one follower, harms that follower's disk in four ways, and stops
the leader. The other two must not elect. With the check on votes removed, all four cases fail. At first only two did:
the test watched for a leader that had started serving, and the wrongly elected one could not commit.

## What it costs

A first boot and a restart of all machines need every replica, or an operator's word. A virtual machine that is resumed
from an image of its memory defeats the rule. If a majority loses its disks, the group resumes from what is left and
cannot tell that anything is missing.
