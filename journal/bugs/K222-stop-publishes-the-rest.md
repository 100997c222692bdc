# K222: `repair stop` first publishes the rest of the mistake

Found in a reading of the manual and the journal, by a model.

**Cause.** A repair counted as published from its first frontier, which comes at once.

**Fix.** Until it has replayed all that came before its approval, no draft becomes history and no waiting call is corrected. A stop in that time drops it.

**Cost.** A large key's entries no longer become history while it is drafted.

**Open.** After that, the rest is still published. A take-back is a replay, and needs a history in which each action follows from those before it. Half a repair is none.

**Tests.** `FinalValuesTest.aRepairThatIsStoppedSwitchesNoMoreKeys`. The next is expected to fail.
