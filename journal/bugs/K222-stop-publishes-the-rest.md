# K222: `repair stop` first publishes the rest of the mistake

Found in a reading of the manual and the journal, by a model.

**Cause.** A repair counted as published from its first frontier, which comes at once.

**Fix.** Until it has replayed all that came before its approval, no draft becomes history and no waiting call is corrected. A stop in that time drops it.

**Cost.** A large key's entries no longer become history while it is drafted.

**Open.** After that, the rest is still published. A take-back is a replay, and needs a history in which each action follows from those before it. Half a repair is none.

In an outage, a repair now counts as published only once something is to switch. Before, the first clearance was enough.

**An attempt that failed.** A stop ended the epoch at once, and the take-back ran as a redo, which mends histories that disagree. The test below passed. But 32 of 82 simulated runs with stops and outages failed:
the stopped repair's counts and sums were not those of its listings, the oracle found wrong cells after it, and `verify` refused to report during the redo. No replay defines what half a repair should be, so nothing could check one.
It also gained little. A partition that has begun must still finish alone, since its history is ahead of its rows, and all begin within a round trip.

**Tests.** `FinalValuesTest.aRepairThatIsStoppedSwitchesNoMoreKeys`. The next is expected to fail.
