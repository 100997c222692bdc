# N2274: Reading again does not end a refusal for a write's stale answer

**Found** by a second outside check of the clients' fixes, by a model. A session and the command line stayed `stale-receipt`.

**Cause.** That answer goes only when its write succeeds again, and that write is refused too.

**Fix.** None was tried. A new session or `--forget-reads` ends it.

**Test.** `NoReadIsLostTest.readingAgainEndsARefusalForThatAnswer` is expected to fail.
