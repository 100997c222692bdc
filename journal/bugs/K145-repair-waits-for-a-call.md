# K145: A repair stays open while it needs a call that cannot run

Found in a reading of the manual and the journal, by a model. It is the rest of [K41](K41-outages-hold-a-repair.md).

**Cause.** A call that looks up another service runs only while both are up. If it is a fact, it must run as it was sent, and then be asked about. A new call behind it takes its position from where it runs.
Until then the repair's result does not exist. Calling it done would send its outside effects, and leave that work to no repair. Other values are published meanwhile.

**An attempt that failed.** We withdrew the waiting fact, and left its amendment to the replay, whose look-ups are relayed. The repair then ended. But the fact never ran as it was sent, and the test's decision was gone.
What a fact keeps is its live run, which needs a fresh look-up. So an outage would have changed the answer, where now it costs time. The repair ends as soon as the call can run, which it must anyway.

**Test.** `OutagesTest.alsoIfThatCallIsAFact` is expected to fail.
