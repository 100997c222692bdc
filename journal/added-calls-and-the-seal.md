# A call that the replay adds behind a waiting call

A replay can add a call. It must run after the live calls that were sent to the same key before it, so its position is not known while one of those still waits.
The seal kept such a lane shut, and the partition reported itself at rest. The waiting call then ran after the commit point, the added one was drafted behind it, and cells that had switched changed again.

## How we knew

`CellsSwitchWhole` was made to demand that a cell goes straight to its final value. Of 4,673 fresh seeds, 8 then failed it, and 7 for this reason
(761319725422, 761319725801, 761319725850, 761319726809, 761319727521, 761319728862, 761319729905).
Each showed the repaired value without the added call, for a few milliseconds. The final values were right.

## Options

All but the last were argued, and not built.

| Option | |
|---|---|
| Keep live actions off the key until the late draft is there | It misses the added call's own calls, which go to other keys. One of the seeds failed three calls further on |
| Refuse whatever the added call's handler can reach, until the repair is done | Whole fields would wait, for as long as the call ahead does. Two such calls would also spoil each other |
| Draft the waiting call too, as if it had moved | A loop of calls would become an endless replay |
| Run the added call live, as a corrected call is | The one complete answer: no draft would follow the commit point. But about 25 places take a live call for one that its parent's first run sent, among them the recovery of lost calls. A slip there loses a call for good, to remove a value that shows for a moment |
| Wait for the calls ahead, without a limit | A stuck call would keep every wrong cell sealed and unpublished. So would a loop that adds a call in each round |
| **Wait for them, for up to two seconds** | Chosen |

## The rule

Under a seal, a lane in which an added call waits is let in, through fences too, and its partition does not rest. The calls that run so join the repair like any other.
After two seconds the partition stores that it has given up, shuts the lane, and rests. It is stored because its report is a promise that its next leader must keep.

The seven seeds pass. `LateDraftTest.aCellGoesStraightToItsFinalValue...` showed 30, 0, 5 before, and shows 30, 5.

## Left

If the call ahead waits longer, though no partition is silent, the repaired value shows without the added call until that has run. `LateDraftTest.alsoIfThatCallWaitsForLong` is expected to fail.
