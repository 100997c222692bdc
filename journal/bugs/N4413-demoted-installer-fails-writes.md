# Writes failed once the installer was no superuser

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** The tables' owner was a superuser only while it installed. Afterwards each update from a function, and every migration, failed with `permission denied to set parameter "lc_messages"`.

**Cause.** Two functions kept a `SET lc_messages` clause, which PostgreSQL checks against their owner at each call.

**Fix.** `unpick.callers` asks for that right at each call. Without it and without English messages, the statement is unknown, and a change of type counts as a conversion. See [witnesses that fail no write](../witnesses-fail-no-write.md).

**Test.** `HostedTest.anInstallerMayStopBeingASuperuser`.
