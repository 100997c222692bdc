# A call that a posting made was taken back twice

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** A person undoes the call, as Unpick offers. The posting's reversal later makes the opposite call, and the balance is wrong by the amount.

**Cause.** Only the posting itself is known to be taken back by its sender. A call does not record what it descends from.

**Fix.** A call records whether a posting led to it, and is then treated like one. For a call that exists only in a replay, the amendment that makes it carries the mark. A call that has only ever failed can still be answered with `replace`.

**Tests.** `PostingsTest.aCallThatItMadeCannotBeUndoneEither` and `norCanOneThatOnlyItsReplayMade`.

**Left.** Calls from before 0.4.0 have no mark, until they expire (`norCanOneThatAnEarlierReleaseRecorded`, which is expected to fail). Two fixes were considered, and neither was built.
Climbing from each undone call to its root covers no cascade, and chains can be 100,000 deep. Marking them at the upgrade means reading all of history, and passing marks from partition to partition into a store beside it.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
