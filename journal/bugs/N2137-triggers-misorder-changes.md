# N2137: An application's trigger that wrote to its own table made undos fail

- **Found by** an outside check of attached databases, by a model. Every undo was refused, decisions appeared before any revocation, and `attach verify` gave 1,003 false faults. Release 0.5.0 does that too.
- **Cause.** Triggers fire when a statement ends, so a nested change is captured first. The order was guessed from the values, only within one part and for 64 changes of a row, and "delete, insert" passed for right.
- **Fix.** Each entry has the addresses of its old and new tuple, which prove the order. `EarlyChanges` holds a change until the one that made its row. A row that a trigger or another function inserts waits for its transaction's end, as one under a deferrable key does.
- **What the first fix missed,** by a second check. It compared a late change only with the first that was held, and knew only triggers for nested.
- **Test.** `OrderOfChangesTest.thoughATriggerChangesOtherRowsOfItsStatement`. Its six cases, and the two tests after it, failed before their fixes.
- **Cost.** 13 bytes for each entry, and one more sort in each pack. That was not timed. Entries that 0.5.0 left in the inbox still go by their values.
