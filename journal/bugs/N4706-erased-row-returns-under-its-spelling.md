# A repair brought an erased row back, if its key was spelled otherwise

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** An agent had deleted `Ann@Example.test` from a `citext` key. `ann@example.test` was erased, and the repair restored her.

**Cause.** The journal's rows were matched by their text.

**Fix.** Unless a type has one text for each value, the database compares them. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.aKeyIsComparedByItsColumnsOwnEquality`.
