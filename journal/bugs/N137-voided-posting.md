# The void of a posting posted it again

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** With `into(...).voidable()`, a repair doubled the balance and said `compensated`.

**Cause.** A handler is given the payload whatever the verb.

**Fix.** Such a kind has no compensation, so a person is asked.

**Test.** `CompensationTest.aPostingThatIsDeclaredVoidableIsNotPostedAgain`.

**Not taken.** Refusing the declaration would have kept an upgrade with unchanged jars from starting, and kept releases from loading.
