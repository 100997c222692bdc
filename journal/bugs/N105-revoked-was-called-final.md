# A write that the client reported as `revoked` was saved afterwards

- **Found by.** An outside check of the clients, by a model.
- **How it showed.** A paused node held the first attempt. The retry was refused as `revoked`. The agent was unblocked, the node woke up,
  and the write was saved.
- **Cause.** `revoked` is not kept under the idempotency key, but both clients took it for final, even after an attempt with an unknown
  outcome.
- **Fix.** After such an attempt they report `unavailable`, with the key.
- **Test.** `FailoverTest.aRevocationSaysNothingOfAnEarlierAttemptAtAWrite`, and the Python client's test of a node with other keys.
- **Costs and what failed.** Keeping the refusal under its key would let a blocked agent add to history.
  `FailoverTest.retriesWhatIsRetryableAndNothingElse` demanded the wrong answer, and now ends in `rejected`.
