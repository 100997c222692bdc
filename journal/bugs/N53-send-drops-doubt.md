# `send` dropped an effect in doubt as never sent

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** A revoked payment in doubt was answered with `send`. Nothing left, the status was `undone`, and the receiver kept the money. The question did not say which step it was about.

**Cause.** `send` was taken as the word that nothing had arrived, and cleared the doubt. The reconciler then dropped the outgrown operation.

**Fix.** `send` keeps the doubt, and allows one more request under the same key (`Operation.mayResend`). The word that nothing arrived is now a choice of its own, `lost`. The note names the step.

**Test.** `PeoplesWordsTest`, its first four tests.
