# The psycopg wrapper rolled a block back without a word

**Found by** an outside check of the clients, by a model.

**How it showed.** On a pool with autocommit, a block saved an order and ignored a later error. It ended well, and there was no order.

**Cause.** The wrapper added a transaction, and PostgreSQL answers the commit of a failed one with a rollback.

**Fix.** It adds none. Behind a pooler it must, and a failed one then raises. See [naming without changing](../pool-wrappers.md).

**Test.** `PoolWrappersTest`, with `shop.py`. Its block that sets an isolation level on a pool with autocommit now opens its own transaction, as it would have to without the wrapper. That `commit()` is an error is now tested behind a pooler.
