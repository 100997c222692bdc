# K207: A restore that lost a revocation forgot its undos and its block (also K122)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Nothing read the database's blocks or undos back.
- **Fix.** `Aftermath` keeps the database's blocks until each is ordered again, or `history-lost` is closed. That question lists them, and the first 200 undos that are not on record.
- **Test.** `LifecycleTest.aBlockThatARestoreHasLostIsListedWithItsUndos_andEndsWithThatQuestion`. It replaces one that demanded the end of the block at once.

## Sound writes to those rows were asked about

Until the order is given again, Unpick's cells have the agent's values, and each write that sees the database's is `wrong-row`. Whether it is sound hangs on a question that is open already: `history-lost`.

| Option | Why not |
|---|---|
| Record the lost undo as an action | It would outlast a later reinstatement |
| Leave those cells out of the write's record, excuse their values, or `keep` it unasked | After a reinstatement the write has seen a wrong value, and nobody would be asked |
| Undo those transactions here too | Money would be corrected on an order that nobody has on record |
| **Hold the question back while the loss is open** | Chosen. Giving the order again replays the write, and leaves nothing to ask |

`HeldQuestions` asks what remains once the loss is closed. A write that also met a row which differs for another reason is asked about at once.
The tests are `LifecycleTest.anUndoThatOnlyTheDatabaseStillKnowsOfMakesNoRowWrong` and the two after it.
