# What replicas cannot know

Each proof has one form. Two histories leave every node that can act with the same bytes and the same messages, so the nodes act alike in both. A promise needs one act in the first and the opposite in the second.
Waiting is no way out where the first history is an ordinary one that must go on.

## K101: a majority's disks forget a sync

1. The leader sends entry e. The power fails before any disk has it, and nobody is answered.
2. A majority syncs e, and the client is answered. The power fails, and those disks drop their last writes.

After the boot, each disk has the same bytes in both. The marks went with the power, and the backup, which follows commits by up to two seconds, has nothing of e. History 1 is every power cut under load, and must go on unasked. So history 2 does too.

A second synced note of the log's end is one more last write, which such a disk drops as well. It would show the loss of a single sector, for a second sync in each commit. A witness that every commit waits for is one more replica, and the proof holds for a majority of those.

We measured that second sync by itself, in three runs of 1,500 writes of 4 KiB on a shared virtual disk. The median went from 0.17 to 0.19 ms to 0.36 to 0.39, and p99 from 1.5 to 3.0 ms to 2.7 to 4.0. So it doubles the disk's part of every commit.
It helps only if most replicas' disks each lose the log's last sector, keep the note, and lose power before the unsynced note would have been written. The cause that strikes several disks at once is a cache that lies, and that drops the note too.
Syncing both at the same time costs less, but a torn entry under a raised note then looks like a loss, after every power cut under load. We kept the single sync.

## K102: a resume beside a living majority

1. Node c has died. a and b serve on.
2. c is wholly cut off, and an operator has resumed it without a and b.

a and b hear nothing of c in both, and must serve in 1, or one failure would stop a group of three. Likewise c cannot tell a dead a and b from cut-off ones, and the resume is the operator's word that they are dead. So in 2 both sides acknowledge writes.
Two such histories cannot be merged: each may have sold the last item, or issued the same serial number.

A lease from a third party would stop a and b, but makes every write depend on that party. What can be done is to use any witness that does answer, and to stop as soon as the sides meet: see [forked histories](forked-histories.md).

Two more witnesses were weighed, and not built: a node with no replica that has heard of the resume, and the backup, in which an uploader could see the later lineage. Neither helps in history 2, where a and b reach nobody.
Machines that were really off have rebooted, and then wait for c anyway. A resume is refused while they still upload. So these would help only nodes that stayed on, were cut off from the backup, and then reach it or a bystander but still not c.
Even those would have served until then, so the fork and its choice remain. And a side that halts on such a word has no rival to show the operator, which would be a new state to get out of.

## K104: an image of a machine's memory

1. b is paused, while c is down. a then dies, and b and c come back.
2. An image of b is taken at that moment. b runs on, and commits e with a. Then a dies, and b is put back from the image.

b's disk, memory and marks are the same in both, and c saw neither. In 1, b and c have all that was committed and must elect a leader, since only one node of three has failed. So they do in 2, without e. Nothing rebooted, so nothing asks the backup, and asking it at every election would halt each failover on it.

Two ways round it were weighed, and not built:

| Idea | Why it fails |
|---|---|
| Heed the hypervisor's generation id | It is the right evidence where it exists. But only some hypervisors give it, and Linux passes it on as an event, which comes after the process may already have voted. We had no machine to try it on |
| Distrust the mark, or ask the backup, after a long pause | An image brings its clocks back with it, so the process sees no pause. A jump of the clock comes later, if at all. And a true pause beside one dead node would halt a group that has lost nothing |

## K105: snapshots of all disks, with no backup

1. All machines reboot at time t.
2. Their disks are copied at t. They run on, and later boot from those copies.

The disks are the same, the marks are gone, and a clock shows only that time has passed. History 1 must go on. Only a record outside the disks can differ: [the backup](effect-gate.md), or another group that has heard more. Both are used, and the first is now waited for without a limit.
What is left is a cluster that has neither, and the last two seconds that the backup lacks.

Skipping serial numbers after every reboot of all machines, as a resume does, would keep those from repeating. The skip must cover all the time that may be lost, at 100,000 numbers a second: 360 million for an hour's outage.
Each cluster on one machine would pay that at each reboot, and at each restart where there is no `/dev/shm`. A change of leader is promised to skip about two seconds' worth. Payments and ids would repeat all the same, so we did not build it.

## K227: every machine has rebooted, and one stays away

1. a and b reboot with their disks whole. c is dead.
2. a and c had committed e, while b lagged. a boots from a snapshot that lacks e, and c is slow to boot.

a and b hold the same bytes in both. Letting the backup vouch for them tells the two apart only if it has e. It lags by two seconds at best, and by hours while its store is away, and nothing bounds that after the fact.
So in 2 one old disk would lose a confirmed write that c still has. Waiting costs time, and the operator's resume ends it.

## N131: a paused sender finishes a mail

1. The sender dies just before it writes a mail's final dot.
2. It is paused there, after its last check that it still leads.

Everybody else sees silence in both, for any length of time. In 1 the mail must not wait for ever, so a person answers. In 2 the sender then wakes, and its next instruction is the write. Another check only moves the place of the pause.
Only the receiver could refuse the write, by a token that a successor has outdated, and SMTP has none. Unpick records the late arrival, and asks again.
