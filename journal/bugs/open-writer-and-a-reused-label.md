# An undo wrote an enum's other value, if its transaction was open while a name passed on

- **Found by** reading, while renames were extended to keys, arrays and composite types.
- **How it showed.** An agent changed `a` to `c`. Before it committed, `a` was renamed to `x` and `b` to `a`. The undo wrote `a`, which by then meant the former `b`.
- **Cause.** Passing a name on ends the table's generation, but `ALTER TYPE` locks no table. So the open transaction came after the new layout in the journal, and was read by it.
- **Fix.** Such a migration waits for the table's writers, as any other conversion does. A plain renaming waits for nobody.
- **Test.** `MigrationsTest.norIfItsTransactionWasOpenMeanwhile`.
