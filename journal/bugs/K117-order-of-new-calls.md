# K117: The order of new calls depends on the sequence of orders

Found in a reading of the manual and the journal, by a model.

**Cause.** A call that only a replay makes keeps the place that its first repair gave it.

**Tried, and undone.** `CallPlaces` took each place from the present run alone. That passed 250 seeds. But a call that a repair puts in front then moves every new call behind it, with all that those have called, though nothing that they read has changed.
That breaks the promise that only dependents are re-executed (`CallOrderTest.aNewCallAheadOfAnotherLeavesThatOneWhereItIs`), and orders on a plan would miss their calls more often.

**Open.** Each result is a serial replay. `NewCallsTest.theirOrderAcrossKeysDoesNotDependOnTheSequenceOfOrders` is expected to fail.
