# A call that is fetched again pays twice through its own calls

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A resumed partition ran five calls again. Each called another service, which wired money a second time, unasked.

**Cause.** [N163](N163-fetched-calls-pay-again.md)'s fix kept its doubt in a table of the resumed partition, so that ended at the first call to another one.
The same mistake missed the calls that waited in the survivor's log, and those whose acknowledgement their caller had lost.

**Fix.** The doubt travels with the call. See [going back in time](../going-back-in-time.md#what-others-have-built-on-lost-work).

A later change, which amends a waiting call in place, dropped the mark. A reader of the code saw that (`WaitingCallsTest.aCorrectedCallMayStillHaveRunBefore`).

**Test.** `LostWorkTest.aCallThatIsFetchedAgainSendsNothingTwiceThroughItsOwnCalls` and `noWireLeavesTwice_fromWhicheverPointsBothAreResumed`.
