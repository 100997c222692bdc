# N2506: A held add overwrote a counter, if 0.5.0 had kept it inside a plan

- **State.** The oracle [now tells the two readings apart](../holding-at-released-results.md#verify).
- **Found by** reading the fix of N2503. It was never released.
- **How it showed.** As in N2503: a balance of 10 instead of 1,010.
- **Cause.** Such a keep is stored as a plain insert, and no earlier revision shows the add.
- **Fix.** A hold works out that keep's run again. Where the insert is just what a keep makes of that run's write, it gets the notes.
- **Cost.** Up to one more search for a kept run, for a hold of a kept insert.
  The oracle failed the right balance. It cannot tell such an insert from a real one, so it now accepts either reading where the record adds to that cell. It would not notice this bug's return.
- **Test.** `RelapseTest.alsoIfRelease050TookThatKeep`, seen to fail. It removes the notes from a store, and does not run 0.5.0. The oracle was run on that case only by hand, with and without its change.
