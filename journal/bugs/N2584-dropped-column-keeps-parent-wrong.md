# N2584: A dropped column kept its row wrong for good

- **Found by** an outside check of attached databases, by a model. The spoilt column was dropped before the repair, and each later order of that customer was asked about.
- **Cause.** `Traces` kept the cell, and no undo could put it right.
- **Fix.** An entry names the slots that its parents' tables had lost when its transaction began, and those are not compared.
- **Test.** `ParentsTest.aDroppedColumnMakesItsRowWrongOnlyForEarlierWork`, which failed before the fix.
- **Cost.** The adapter's report has one more optional member. Nothing stored has changed.
