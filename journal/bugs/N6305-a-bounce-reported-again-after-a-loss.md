# N6305: A bounced refund was paid twice after a loss

**Found by** an outside check of the record of requests, by a model, on real nodes. Release 0.7.0 has it too.

**How it showed.** A refund bounces. The operator says `failed` and `send`, and the second refund arrives. The partition goes back to before those orders, and he gives them again, as the runbook says. A third refund left under a new key, with no word of the loss.

**Cause.** `failed` opens an entry of its own for what the refund did not take back. Only entries that existed at the loss were put in doubt.

**Fix.** That entry is in doubt if its effect is from before a loss, in the partition that hears the report or in the one that has the effect by then. So the operator is first asked what the receiver holds.

**Cost.** One needless question if the refund itself left after the loss. A repair's record of a step does not say when it left, and a lost repair may have taken the same step. A statement about the whole kind can answer it.

**Test.** `ResumedOutboxTest.aFailureThatIsReportedAgainAfterALossAsksWhatTheReceiverHolds` failed before.
