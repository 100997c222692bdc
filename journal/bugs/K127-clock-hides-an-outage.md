# A clock that stood still can double an effect

**Found** by a reading of the manual and the journal, by a model. It is still open.

**Why.** A new leader has only its clock and its store. After an outage of two days with the clock stopped, both are as after one of a second, where the repeat is right. Never to repeat would put every effect in flight to a person at each change of leader.

**Test.** `OpenEffectBugsTest.aClockThatStoodStillInAnOutageDoublesNoPayment`, expected to fail.
