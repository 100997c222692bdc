# The psycopg wrapper rolled a block back without a word

**Found by** an outside check of the clients, by a model.

**How it showed.** On a pool with autocommit, a block saved an order and ignored a later error. It ended well, and there was no order.

**Cause.** The wrapper added a transaction, and PostgreSQL answers the commit of a failed one with a rollback.

**Fix.** The block's end raises if its transaction has failed, or has ended early. A first fix added no transaction, and broke programs that relied on it. See [the pools' wrappers](../pool-wrappers.md).

**Test.** `PoolWrappersTest`, with `shop.py`.
