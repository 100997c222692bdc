# A call that a posting made is taken back twice

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** A person undoes the call, as Unpick offers. The posting's reversal later makes the opposite call, and the balance is wrong by the amount.

**Cause.** Only the posting itself is known to be taken back by its sender. A call does not record what it descends from.

**Fix.** None yet. A reversal cannot see the calls, which are in other partitions. Climbing from each undone call to its root would cover neither cascades nor amendments, and chains can be 100,000 deep. A mark in each call would do, but it must pass through replays, moved calls and the recovery of lost ones. It would also need a rule for a failed call, which only `replace` can mend.

**Test.** `PostingsTest.aCallThatItMadeIsNotTakenBackTwice`, which is expected to fail.
