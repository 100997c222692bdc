# N5105: While a fleet answers its decisions, no repair ends

- **Found by** an outside check of limits, by a model. 30,000 agents answered, 32 at a time, and an unrelated revocation stayed open until they stopped.
- **Cause.** Every order runs a whole step of the coordinator, which goes through all open repairs. Reports are taken one for each request, and so grow ever older.
- **Open.** Not tried yet. It is the same lag that [the full size shows](../where-the-time-goes.md).
- **Test.** `OrderCostsTest.anOrderCostsNoMoreBehindManyThatWait` is expected to fail.
