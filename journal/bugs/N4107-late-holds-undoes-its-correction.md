# N4107: A late copy of `decision holds` undid its correction

**Fixed:** the outbox keeps its [first answer](../first-answers.md). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A file with a wrong line waited in a paused node, and was repeated elsewhere and then corrected. The node woke, and a later repair left 700 at the provider where 200 was right.

**Cause.** `LossAnswers.state` ignored the idempotency key.

**Test.** `StatementsTest.aLateCopyDoesNotReplaceItsCorrection`.
