# N2532: A fact behind a waiting call is recorded on changed values, unasked

**Fixed:** the repair [asks about the fact](../effect-gate.md#facts-behind-a-corrected-call). Found in an outside check of the core, by a model, on real nodes.

**How it shows.** A call waits for a look-up while a repair changes its input. It then runs as corrected, and calls a fact, which records the new value with no decision. If the order is taken back, the fact keeps that value and awaits one.

**Cause.** A waiting call runs as it was sent only if it is a fact itself. What a corrected one calls is live work.

**The attempt.** Waiting calls were only withdrawn, and never corrected. That mended the case. But a repair could no longer end while such a call waits, and `OutagesTest.aRepairEndsThoughAnAmendedCallWaitsToLookUpItsCallersRow` failed.
Going by the declared calls would do the same to every handler that declares none.

**Test.** `CallsInAnOutageTest.aFactBehindAWaitingCallGetsNoOtherValueUnasked` now demands that question. The next test is expected to fail (K419).

**Asking first** was argued again. The fact has never run on the old value, so it has nothing to keep. It could be recorded with no results, but the rules replay such a call as soon as any repair or `verify` meets it, so that needs a new kind of record in the engine, the oracle and the checks.
Running its caller as it was sent would write a revoked value after the repair has ended, and send its outside effects.
