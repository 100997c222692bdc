# N2005: An `attach remove` that failed left tables unrecorded and unblocked

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The fix of N1423 dropped each table's triggers in a transaction of its own.
- **Fix.** One transaction drops all, but for the tables beyond a quarter of the server's locks. A failure among those says how many are gone.
- **Test.** `OwnershipTest.aRemovalThatFailsLeavesEveryBlock`.
