# A disabled witness was not put back

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** After `DISABLE TRIGGER USER` or `DROP TRIGGER`, sums of older rows were unexplained, and nothing said why.

**Cause.** `unpick.watch` kept every trigger but that one, which only an installation of rules made.

**Fix.** `unpick.watch` now makes it, and so also puts it back.

**Test.** `WitnessTest.aWitnessIsPutBackAtOnce`.
