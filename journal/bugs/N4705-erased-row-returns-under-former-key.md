# A repair brought an erased row back under its former key

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** An agent changed her key, she was erased under the new one, and the agent was revoked. Her row came back.

**Cause.** A change of key is a delete and an insert, and nothing linked the two.

**Fix.** The insert has a hash of the former key, and the erasure follows it back. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.herFormerKeysGoToo` and `soDoTheKeysThatAnUndoHasTakenFromHer`.
