# Pacers that follow the moment, not the past

## The problem

During the night's repair live p99 was about 90 ms, against a target of 45. In a trace of the slowest 1%, a third of the time was spent in the client's lane, and a quarter in a leader that waited for its next entry.
Both pacers took slow answers for a full machine, and then waited up to 50 ms each. But in a repair most slow answers come from a pause of the collector or a large sync, which waiting does not relieve.
One pause of 40 ms raised a mean that took some thirty entries to fall again, each of them late. A write that reads first paid twice.

## The rules

| Where | Before | Now |
|---|---|---|
| Client | Each partition had its own gap, from its mean round trip, its silence and its last batch's size | All lanes to a node leave together (`Departures`), a third of the node's *quicker* round trips apart. Small flights share one packet. A lane with many unanswered flights skips departures |
| Leader | The gap grew with the mean delay of commits | With nothing uncommitted, a leader waits only its usual gap. So slow commits space entries for just as long as they last. A node with many replicas a core, and no cores to spare, yields as before |

The quicker round trips are slow only if all are, which is what a node that is short of cores looks like. So the fleet's small nodes are still sent few, large batches.
