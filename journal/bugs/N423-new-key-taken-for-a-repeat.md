# A save under a new key was taken for a repeat

**Found by** an outside check of the clients and connectors, by a model. It was compared with the row from before an earlier `unavailable` save, and so was acknowledged and not saved.

**Cause.** The fix for N383 knew a save in doubt by its fields alone. So did the one for N565.

**Fix.** Both go by the idempotency key. A session makes up a missing key itself, so that it knows the one that the refusal names.

**Tests.** `SessionTest.aSaveUnderANewKeyIsNoRepeat`, and its twin in Python.
