# An answer that did not fit its result handler was listed nowhere

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** After a 204, the result waited for 15 minutes, and held corrections and later repairs' reversals. Then `handler-missing` gave no way to supply the answer.

**Cause.** The inbox took every input that no version binds for code that is yet to come.

**Fix.** A result never waits for code, since its handler is of the same service. It fails at once as `call-failed`, which offers `replace`.

**Test.** `EffectsThroughDeploymentsTest.anAnswerThatDoesNotFitItsHandlerIsListedAtOnce`.
