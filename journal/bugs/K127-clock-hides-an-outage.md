# A clock that stood still can double an effect

**Found** by a reading of the manual and the journal, by a model. It is fixed by [the gate](../effect-gate.md): the marks show that all machines were off, and then nothing is repeated.

**Why.** A new leader has only its clock and its store. After an outage of two days with the clock stopped, both are as after one of a second, where the repeat is right. Never to repeat would put every effect in flight to a person at each change of leader.

**Test.** `EffectGateTest.aClockThatStoodStillInAnOutageDoublesNoPayment`.
