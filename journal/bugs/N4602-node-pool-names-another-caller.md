# The node-postgres wrapper gave a write another caller's name

**Found by** an outside check of the clients, by a model.

**How it showed.** A clerk's write from a query's callback went under the name of the agent that had opened the connection, and was undone with it.

**Cause.** Node.js runs a socket's events in the context that opened it.

**Fix.** Each callback runs for the caller who gave it, and all other events of a connection for nobody. See [the pools' wrappers](../pool-wrappers.md).

**Test.** `PoolWrappersTest`, with `shop.js`.
