# A call that the replay adds behind a waiting call

A replay can add a call. It must run after the live calls that were sent to the same key before it, so its position is not known while one of those still waits.
The seal kept such a lane shut, and the partition reported itself at rest. The waiting call then ran after the commit point, the added one was drafted behind it, and cells that had switched changed again.

## How we knew

`CellsSwitchWhole` was made to demand that a cell goes straight to its final value. Of 4,673 fresh seeds, 8 then failed it, and 7 for this reason
(761319725422, 761319725801, 761319725850, 761319726809, 761319727521, 761319728862, 761319729905).
Each showed the repaired value without the added call, for a few milliseconds. The final values were right.

## Options

All but the last two were argued, and not built.

| Option | |
|---|---|
| Keep live actions off the key until the late draft is there | It misses the added call's own calls, which go to other keys. One of the seeds failed three calls further on |
| Refuse whatever the added call's handler can reach, until the repair is done | Whole fields would wait, for as long as the call ahead does. Two such calls would also spoil each other |
| Draft the waiting call too, as if it had moved | A loop of calls would become an endless replay |
| Run the added call live, as a corrected call is | The one complete answer: no draft would follow the commit point. But about 25 places take a live call for one that its parent's first run sent, among them the recovery of lost calls. A slip there loses a call for good, to remove a value that shows for a moment |
| Wait for the calls ahead, without a limit | A stuck call would keep every wrong cell sealed and unpublished. So would a loop that adds a call in each round |
| After the commit point, freeze what the added call can reach while the call ahead runs | Right, but each such call needs a round of all partitions to itself. The cell would still show the value in between |
| Wait for them, for up to two seconds, and then commit | Built first. The seven seeds passed, but a longer wait showed 30, 0, 5 |
| **Never commit before they have run. If they are stuck, publish the rest as in an outage** | Chosen |

## The rule

No partition rests under a seal while an added call has no position. Its lane is let in meanwhile, through fences too, and the calls that run so join the repair like any other.
So no draft follows the commit point, and no value depends on a timer. The partition's stored flag that it had given up is gone.

Each report names the sources of such lanes. If they have held a seal up for two seconds, the coordinator lifts it and runs an outage's rounds with nobody absent (`UnplacedCalls`).
The reach begins with all that those sources may call in that service. The seal is tried again when the calls have run, or after a pause that doubles up to a minute.

Two more holes showed on paper.

- **Real outages ignored such calls.** With any service down, the cell switched at once, without the added call. Their reach now begins with these lanes too. `alsoIfAnotherServiceIsDownMeanwhile` has that.
- **The guard of an outage could stop the call ahead,** because it might spoil what had switched, while the seal needs it to run. So a reach follows lanes, not handlers: where a handler's calls
  to a service could change, all of its service's calls to that one count as reached. No test of what an outage publishes noticed the difference.

## A wrong guess

The first version went back to the seal as soon as no added call waited. An endless loop that adds a call in each round then never ended: unsealed, the loop outruns its replay, so none waits, and the rounds
had no time to switch the value that caused the calls. A stall now lasts until none has been seen for two seconds. `aRepairEndsThoughItAddsACallInEachRoundOfAnEndlessLoop` holds that.

## After a deployment in the outage

Following lanes keeps the guard from stopping a call ahead only while the code is that of the reach. In seed 432147916242 an absent service came back with a release that calls another handler, whose field had switched.
The guard held those calls, rightly. Then the replay added calls behind them, so the seal let them in as they had been sent, and the field showed a wrong value for 70 ms.

Such a call now waits until the frontier has passed its parent, which needs no call to run. It then runs with its final input. `DeployedInAnOutageTest.ifItIsAheadOfACallThatTheReplayAdds_itWaitsForItsFinalInput` saw 51 between 1 and 1.

That left a call which also reads a wrong value, as `andIsLeftToTheReplayIfItReadsAWrongValue` showed.

| Option | |
|---|---|
| Go on refusing it | The seal waits for the call, and the call for the switch. Rounds do not help, since they hold all that its lane can reach |
| Switch what it reads first | Those cells then show a value without the added call, which is the fault that this page began with. It would also have to be done in other partitions |
| Keep a release from becoming active until the repair ends | A deployment may be what ends the outage |
| **Record it with no results, and let the replay run it** | Chosen. It has a position, so the added call gets one. Its results show at the switch |

We first ruled the last out, since a redo after a loss would not know that the call is owed. But it does: `CorrectedCalls` has a redo ask the caller again for each call that a repair has touched while it waited. The rest is what a reinstatement does for a withdrawn call.
Only `why` needed a new ending, and the record a mark for it (`Run.LEFT_TO_REPLAY`).

Ordinary seeds hardly ever come here. So a scratch copy left every call ahead of an added one to the replay, and half of all other calls during a repair. At first 9 of 51 seeds failed, all for `why`. Then 361 passed, with 7,302 such calls: 86 plain, 44 with losses, 132 with mistakes and 99 with outages. Those runs were ended by the clock, so the few seeds under way then were not judged.

- Its own calls exist only in the replay. So an endless loop through such a call stops at the depth limit, and asks.
- A fact still runs live, since it keeps its results anyway.
- So does a call that runs again after a loss, whose effects may have left before. A replay would not know that, and paying twice is worse. Such a call can still show a wrong value for a moment, if it has waited from the loss until the end of a later repair's outage, and a deployment came in that.

## Left

Beside that, two waits. Both were argued, and only running the added call live would end them.

- The hold is by field, under every key. Code that declares nothing holds all that it can call.
- If an endless loop adds a call in every round, because of a value that those calls can reach, the repair stays open while the loop runs.
