# N1418: Keys that shifted in one statement were recorded in the wrong order

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Under a deferrable key a row arrives before the other leaves, and equal images cannot tell that from one row passing through.
- **Fix.** For such tables the trigger records where each row is stored. `Arrivals` holds an insert back until the other row has left, across parts too.
- **Test.** `ValuesTest.keysMayShiftInOneStatement`.
- **Cost and limits.** It holds back rows up to an eighth of the adapter's heap. Past that an undo may be refused, as before.
