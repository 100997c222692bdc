# A sound handler that inserted a row and then scanned kept the revoked price

**Found by** an outside check of the core, by a model.

**How it showed.** Five orders stayed at 900 for 100, each with a `now-throws` decision that blamed the handler. `verify` failed the repair.

**Cause.** A scan asks for one more key for each row that the action has inserted or deleted, and records only the keys that it used. A kept run knew that. The run that
checks the record did not, and took its way out for release 0.3.0, which answered a range with the keys of a prefix. So the handler seemed to stray.

**Fix.** Both ask `Reads.scanned`. It takes a scan for one of 0.3.0 only if it ends just where those did.

**Test.** `JarHandlerTest.aHandlerThatScansARangeWithRowsOfItsOwnReproducesItsRecord`, seen to fail.

**Elsewhere.** The simulator's handlers are in no jar, so it never checks a record that way. With the check forced on for all of them, 60 seeds from 5001000 passed.
