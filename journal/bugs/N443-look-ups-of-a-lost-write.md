# What looked up a lost write keeps its value

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A bot set a price to 1000, and another service billed at that price. The price's partition was resumed to before the write. Revoking the bot changed nothing, and the bills stayed.

**Cause.** A setback led to a redo only if a repair was lost.

**Fix.** Every setback does, and the redo checks each read since. A reader whose value is gone goes to a person. See [going back in time](../going-back-in-time.md#what-others-have-built-on-lost-work).

**Wrong guess.** To queue the readers was not enough. A redo distrusts local reads only, so each remote one has to be put in doubt too.

**Test.** `LostWorkTest.whatLookedUpALostWriteIsAskedAbout_andCanRunWithoutIt`, and the two after it.
