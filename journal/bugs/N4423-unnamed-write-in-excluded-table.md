# `--require-name` missed excluded tables

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** A pool's unnamed write to an excluded outbox committed, so it would have escaped a revocation.

**Cause.** The trigger of unrecorded tables looked only for a revocation.

**Fix.** It asks for the name too. It still lets a transaction use two names there, since nothing is undone in such a table.

**Test.** `HostedTest.aPoolThatMustNameItsCallersDoesSoInAnExcludedTableToo`.
