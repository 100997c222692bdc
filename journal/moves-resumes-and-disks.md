# Where a group is, and whose log counts

Outside checks, by models, lost acknowledged writes in a dozen ways during moves and resumes. The bugs in `bugs/` that point here share this design.

## A placement is not a membership

A blank replica took its members from the cluster file and asked only those. In a pending move they can all be blank.
`Census` now says whose word is needed: the best log's members; the placement too if one of those is empty; and every node of the file if most
are, or if nobody has a log. A node with no replica answers `Absent`, which differs from silence. The disk gate and `replica resume` use the same class.

Waiting for every node would have stopped any first start with a spare node down, and had 150 processes of one machine each dial all the others.
So a node looks for the group's folder on the disk of its neighbours, the nodes with its own host, and leaves out those that have none.

## One resume, and a lineage

The node that takes the order surveys everybody, picks one log, and sends each survivor the same `Resumption`, the best log first.
That begins a new lineage: the time of the order, kept in the vote file and sent with each request. Replicas of different lineages exchange
no entries or votes. One that hears of a later lineage is superseded: it erases its mark, goes silent, and is set aside once the group is sound, [unless it has writes of its own](forked-histories.md).

Considered, and dropped before they were written:

- Jumping the term, so that its high bits are the lineage. Terms are 32 bits in MicroRaft, a flapping group could cross the boundary by itself, and two resumes that know nothing of each other would tie.
- Freezing all survivors first. It is not needed: a survivor that hears of the lineage before its order is superseded, and the order revives it.
- A lineage from the founding. Blank replicas cannot agree on one before they have a log. One that the first node draws by itself would, after a lost disk, supersede the true one. A group is [founded once](#founded-once), and gets its [identity](bugs/N508-a-folder-of-another-history.md) once that has committed.

## Founded once

Empty replicas cannot tell a first start from a file that has dropped every holder, so something else has to remember.

- Each node keeps the groups that it has seen commit or lead (`Foundings`), and says so with every `Absent` and every status. Since a founding already needs every node's word, one that remembers is enough.
- If every node is new, only the secrets folder comes from the old cluster. It names the first nodes (`Founders`). With none of them left, a node takes every group to have run until it has found the coordinator. Holding back only the coordinator was not enough: the partitions would be founded, and be taken for the real ones once the old nodes were back.

The replicas are then `lost`, and a person says whether to start empty. That also ends a silent case: a group whose replicas have all been wiped.
Not covered: new nodes with new secrets, which are a new cluster, and nodes on this machine that hold no folder of the group, which are not asked.

## Marks have serial numbers

A node that leaves a machine leaves its marks there. A replica can only become current elsewhere with a majority of the others, and can only
do harm after its return with a majority that includes itself. The two meet, so the others can tell it. An unproven replica draws a higher number than any that they know for it, and
counts only answers that repeat it. A replica that its mark proves takes no part before a majority has repeated that mark's number.
The numbers are [also kept on disk](bugs/N361-serials-restart-after-a-power-cut.md), without waiting for that: only the old machine's has to outlast a reboot of the others.

A limit on a mark's age was dropped. It would halt a majority that restarts late, and miss a quick return.

## What the simulation found

`MoveSimulationTest`, with `ResumeSimulationTest`, loses a disk, or resumes, at a random step of a move. One seed in 1,200 hung: the leader's last entry had reached only
the learner when the leader lost its disk. The floor came from that log, which no voter could reach. A learner's log now gives the floor only if half of the voters are empty.
Another seed failed by the test's own fault: it expected a survivor to keep an entry that it had applied, but not yet synced, when its power went.

## Fault runs and planted faults

All on one machine that other work kept busy, at times with six runnable threads to a core. The last four drew mostly faults of disks and placements.

| Code | Replicas | Seed | Faults | Result |
|---|---|---|---|---|
| fabb7c43 | 3 | 171481484534319 | 50 | Right |
| fabb7c43 | 5 | 83538143803281 | 38 | Right |
| 3fa9ff1a | 3 | 272502746271157 | 3 | Wrong: 2 `stalled_writes`, and nothing else. The group had a leader 1.3 s after the kill, but live p99 was 57 s before any fault, and a node took 41 s to start |
| 3fa9ff1a | 5 | 25449268566563 | 4 | Right |
| 0aea8621 | 3 | 52935912297966 | 6 | Right |
| 0aea8621 | 3 | 272502746271157 | 17 | Right, once the machine was less busy. A seed does not repeat the timing, so this does not prove that load was the cause |

The wrong run was short of CPU, by its logs. Both stalls were in the busiest partition, which had one leader throughout each: from 1.3 s after the kill, and from 0.8 s after a handover.
Restarts took 35 to 41 s, and the load had 57 s of backlog before the first fault. A probe gives each try 3 s, and then queues again, so behind a longer queue it never sees an answer.
The same seed on three crowded cores, with one kill, came close: a p99 of 73 s before the fault, and a probe that waited 14 s. Writes were acknowledged in every two seconds of its first 55, at about 270 a second of the 500 offered,
and that partition's inbox was seen with 2,536 commands. So nothing hung. The 20 s were not met again, and the check is unchanged. A leader refuses commands only once 16,384 wait, which on a starved machine is a long time.
Refusing by the time waited would end such stalls, but would turn every slow moment into `overloaded`, and was not tried.

`MoveSimulationTest`, with `ResumeSimulationTest`, caught `blank-replicas-ask-nobody`, `resume-takes-any-log`, `histories-are-not-compared` and `old-machine-is-trusted`. `GoingBackTest` caught `lost-packets-unnoticed`,
`lost-calls-unnoticed` and `lost-orders-unnoticed`. A fault run caught `three-are-everyone`, with 492 `lost_writes`.

## What cannot be mended

A majority of gone nodes that still have their marks, and reach no survivor, sees just what a majority sees after an ordinary restart beside a dead node.
It must serve in that case, so it serves in this one. A reboot, or a resume on the same machine, takes the marks away. The runbook says to name only machines that are off.

## Costs

- A first start or a new service waits for every node on other hosts. `replica resume --gone` founds a group without one.
- A replica that restarts asks its members once before it stands: up to a second, if one is silent.
- It also follows and votes only once a majority has answered it, which takes one round trip. A wiped replica needs to reach a majority itself, and not only the leader.
- The vote file has format 3. Each node pings its fellows once a second.
- `group-N.kept-1` folders stay until an operator deletes them.
