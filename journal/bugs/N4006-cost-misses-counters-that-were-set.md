# N4006: `repair cost` gives a wrong move for a counter that was set

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** An agent added 100 to one balance, and edited another from 5,000 to 0. The repair was said to move that field by -100, and moved it by +4,900.

**Cause.** `CounterChanges` summed the changes to what actions add. It missed sets and deleted rows, and counted an add that a later set had overwritten. The simulator's check made the same sum.

**Fix.** A row's counter moves by its draft's last difference from history, which is the number that its switch adds. A job looks that up before and after a key's visits.
So the gross sum is now over rows, and no longer over actions: 100 too much and 100 too little in one row are no move.

**Tests.** `MoneyTest.aCounterMovesAsFarAsItsValueDoes_alsoIfItWasSetOrDeleted`, and the simulator's `CountersMoveAsShown`, which folds both histories.
