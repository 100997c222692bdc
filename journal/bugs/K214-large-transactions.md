# K214: A large transaction could be half undone (also K123)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Its parts are separate actions, with separate effects, and the adapter took at most 256 at a time.
- **Fix.** [N2013](N2013-half-undone-transaction.md) gives them one verdict. The adapter waits for the steps of all parts, and commits them together. A part that 0.5.0 had undone is not waited for, since it may have been undone alone.
- **Test.** `TrapsTest.sendingOnePartOfARefusedUndoLeavesNoHalf`, `sendingOnePartOfARefusedReinstatementLeavesNoHalf` and `aTransactionOfHundredsOfPartsIsUndoneWholeOrNotAtAll`.
- **Cost and limits.** The adapter needs about 500 MB of heap for each million cells, and refuses an undo that it cannot hold.
