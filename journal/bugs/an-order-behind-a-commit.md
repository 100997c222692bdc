# An order behind a committing, prepared or replicated correction kept the agent's price

- **Found by:** It was left by the fix of [N4408](N4408-order-behind-open-fix.md).
- **How it showed:** The journal had the correction first, so the order's rule did not count.
- **Cause:** A correction shows only some time after its turn. And a repeatable read's snapshot could not say who was still open.
- **Fix:** A writer goes behind the last turn that it outlasted, also if it took a turn itself, provided that it wrote no table with a derived column. Under repeatable read, a turn asks `pg_xact_status` about each transaction that its snapshot lacks.
- **Not chosen:** Moving every writer. An order whose commit is being flushed would then go behind a correction that it never saw.
- **Left:** Orders that take no turn, and corrections that may themselves be readers. A turn for every writer of a derived column would close the first, and cost those transactions [about half as much again](../sending-each-row-once.md#the-order-of-commits).
- **Test:** `OrderOfCommitsTest`. `soDidOneThatWroteNoTableWhichARuleJoins` is expected to fail.
