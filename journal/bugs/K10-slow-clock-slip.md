# With a slow clock, a write after a narrowed revocation stood

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** A partition that could not reach the coordinator accepted the write, and dated it before the order. Nobody was told.
- **Cause:** Whether it was a slip rested on two clocks.
- **Fix:** Each partition answers the order with a position, and what is above that is a slip. At one that does not answer, what it had not reported is asked about as `maybe-slipped`. See [dating a revocation](../dating-a-revocation.md).
- **Test:** `SelectiveRevocationTest.aPartitionsOwnAnswerTellsASlipFromEarlierWork` and `whatAPartitionThatWasDownDatesBeforeTheOrderIsAskedAbout`.
- **What failed:** The first fix asked only if the nodes' clocks had been heard to differ by over a second. It missed smaller differences, and a clock that changed while its node was down.
- **Cost:** Every revocation waits for one query to each partition: at most 0.1 s, or 0.5 s if it is narrowed. A partition that was down at the order raises questions about the agent's last half second there, or about 5 s if the coordinator has changed leader too.
