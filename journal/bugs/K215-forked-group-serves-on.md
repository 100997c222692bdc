# K215: A forked group acknowledges writes that the choice destroys

- **Found by.** A model's reading of the journal and the manual.
- **State.** Open, and not tried.
- **Cause.** The side that was resumed last goes on serving. Stopping it would let any node that returns with one unacknowledged entry halt a resumed group.
- **Test.** `UnseenRollbacksTest.aForkedGroupAcknowledgesNothingThatTheChoiceCouldDestroy`, expected to fail.
