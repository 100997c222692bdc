# A design review

One write and one repair were followed through the code. Most of what release 0.2.0 added to the core, the replicas, replication and
storage was reread for wrong answers, hangs, unbounded memory and state lost at a failover. That was a reading, with no new fault runs.
It found no wrong answer or lost write.

## Faults

| Found | Done |
|---|---|
| A leader never forgot which snapshot a follower had accepted. A second refill from the same one looked like a [stuck follower](catching-up.md), and cost a needless snapshot. | `Refills` forgets it once the follower matches an entry from there on. Any successful append would not do: a heartbeat can name the start of the log. |
| About sixty one-letter tags, chosen class by class, keep stored tables apart. None clashed, but nothing would have noticed one that did. | `Staging` refuses a tag that is taken, so a clash fails any test that opens the machine. |
| A decision about a write that cited a handler's answer showed no values, since a citation holds only a hash. | The answering partition lists what the action has said, and the hashes pick the two. Storing the text would have changed a format. |
| The map said that followers never run handlers. The understudy does. | Corrected, and the map now covers a replica's classes. |

## Split and merged

- `RaftGroup` also ran elections and watched refills. Those are `Elections` and `Refills`.
- `RunningReplica` also scrubbed files and caught the understudy's errors. Those went to `Rot` and `Understudy`.
- The scout and the draft each searched a run's recorded reads and serials. `Reads` and `Run` now do.
  The two searches for a remote cell stay apart: a draft matches the read point and counts citations, and a scout does neither.
- The core's two Bloom filters share `Hashes.filterBits`. They stay separate classes, as does the store's: two of the three are stored,
  with different bits. A test now holds the bits of `Presence`. A shelf hashes a new key once.
- A machine was opened in three places, and predictions were withdrawn in two.

A search for methods, constants and types that nothing names found only overrides and test hooks. None of this was timed.

## Left

- `Replica` both restarts a replica and does its upkeep. The two share most of its state.
- Two unrelated classes are called `SteadyClock`, two `Inbox`, two `Shelf` and two `Dispatcher`.
- Expiry does not reach a repair's list of actions, or the marks on counters. A listing skips the actions that have expired, so
  nobody sees their entries, but the bytes stay. Both grow with what has been repaired, not with traffic. A mark says which of a counter's
  notes can be trusted, so dropping one early would make a repair wrong, and they were left. The filter of replayed terms is never emptied either, and only rules less out as it fills.
