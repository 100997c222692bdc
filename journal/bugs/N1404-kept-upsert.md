# N1404

A kept upsert lost a value that the agent had set too.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Only a plain `UPDATE` showed which columns it assigned.
- **Fix.** Every `SET` list counts, also inside functions. SQL that shows none assigns all columns. Each update now also reads its call stack, at a cost that was not measured.
- **Test.** `ValuesTest.aKeptWriteKeepsJustTheColumnsThatItAssigned`.
