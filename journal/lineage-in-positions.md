# A lineage in positions

## The problem

An action's id was its partition and clock value. A lost history whose clock was ahead has used values that no survivor knows, so a new action could get a lost one's id ([K112](bugs/K112-ids-issued-again.md)).
At 10,000 actions a second, that is one lost id in a hundred. An order that named the lost action then hit the new one. So did the check for calls whose caller is lost, which compared clock values.

## Options

| Option | Verdict |
|---|---|
| Jump ten minutes at each loss | A lost history may itself have jumped. And every partition's positions follow, after every loss |
| Let each lineage use one residue of the clock | The history before the first loss used all residues. It divides the rate at which a partition can issue positions |
| Ask about each order that names an action in the ten minutes after a loss | Every script that amends after a restore would be refused once. With most clocks wrong there is no bound on the time |
| A tag in the id's text only, where a partition names its own action | About 35 places make ids, some of other partitions' actions. One action would have two spellings, and programs join on ids |
| A 32-bit tag in the position, written `3-CLOCK-TAG` or `3-CLOCK.3.TAG` | The released Java client cannot parse the first, and the released Python client not the second |
| **The lineage in front of the partition's number** | Taken |

We had written that any tag in the position "changes the key of every store and index". That was a wrong guess. Only eight places in the engine make a live position from a clock value, records hold their whole position, and nearly every codec writes the partition as a number of any size.

## The rule

A position has an *issuer*: lineage × 100,000 + partition. The lineage is 0 until the partition first loses history under this release. Each loss then draws one from 1 to 21,473, from its leader's number, and `LivePositions` notes the clock value from which it holds.
So the ids of all five releases are unchanged, and one after a loss reads `7100002-1893456002030000`. Both released clients take that as it is. Positions sort by clock and partition as before.

## What is left

An id from before the first loss can never come again. Two histories that each began with a loss, such as two restores of one backup, draw the same lineage once in 21,473 times. An id then repeats only if the lost one's clock was also ahead, and two actions also meet in one microsecond.
A draw could also hit the lineage that was in force, in which a lost history or a replaced leader had gone on. That was the likelier way, since it needs only one draw. A draw now passes over the lineages on record (`LivePositionsTest`).

We also weighed letting restores claim their lineages in the backup, as by choosing a name whose number no incarnation has. But a lost incarnation draws again at each 16th election and each resume, a drill uploads elsewhere, and two resumes share no store. The odds would stay as they are.
Two histories that have parted cannot know of each other, so any rule leaves some such chance. A longer number would not fit the `int` that released clients parse.

A rollback that nobody has noticed yet issues positions in its old lineage, until a peer or the backup shows the loss.

## Cost

After a loss, each stored position takes up to four more bytes before compression.
