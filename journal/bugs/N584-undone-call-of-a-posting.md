# A call that a posting made was taken back twice

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** A person undoes the call, as Unpick offers. The posting's reversal later makes the opposite call, and the balance is wrong by the amount.

**Cause.** Only the posting itself is known to be taken back by its sender. A call does not record what it descends from.

**Fix.** A call that is sent live records whether a posting led to it, and is then treated like one. A call that has only ever failed can still be answered with `replace`.

**Test.** `PostingsTest.aCallThatItMadeCannotBeUndoneEither`.

**Left.** Calls from before 0.4.0 have no mark, and neither have those that exist only in a replay (`norCanOneThatOnlyItsReplayMade`, which is expected to fail). For those it would have to pass through amendments, scouts and the oracle.
Climbing from each undone call to its root was considered: that covers neither cascades nor amendments, and chains can be 100,000 deep.
