# K117: The order of new calls depends on the sequence of orders

Found in a reading of the manual and the journal, by a model.

**Cause.** A call that only a replay makes kept the number that its first repair gave it, and numbers were put in order only among the calls to one key.

**Tried, and undone.** `CallPlaces` took each place from the present run alone. But a call that a repair puts in front then moves every new call behind it, with all that those have called, though nothing that they read has changed.

**Fix.** Only the order has to be pure, and not the numbers. They now rise through all of a run's new calls, and the longest sequence of old ones that leaves room stays (`CallNumbers`).

**Cost.** A new call moves if a later replay makes it in another order among those to other keys, or puts more calls before it than there is room for.

**Test.** `NewCallsTest.theirOrderAcrossKeysDoesNotDependOnTheSequenceOfOrders`, which was seen to fail.
