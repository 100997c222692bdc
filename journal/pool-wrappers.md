# The pools' wrappers

## The problem

A pool's wrapper should change the caller's name and nothing else. An outside check, by a model, found that psycopg's added a transaction, and so lost writes (N4605), and that node-postgres's gave callbacks another caller's name (N4602).

## psycopg

| Option | Why, or why not |
|---|---|
| **Keep the one transaction, and raise if it cannot commit** | Chosen. A block saves all of its writes, or raises and saves none |
| Name the session while it is lent, and add no transaction | [Built](patches/psycopg-names-the-session.patch), and taken back. See below |
| Wrap each statement in a transaction | That swallows a program's own `BEGIN`, and has the same fault |
| A savepoint around each statement, on a pool with autocommit | A block could go on after an error, at three round trips and a subtransaction for each statement |

Naming the session made a program save just the rows that it saves without the wrapper, in all eight cases that were tried. But 0.7.0's manual promises one transaction, and an outside check, by a model, showed two programs that rely on it:
one on a pool with autocommit, and one with a helper that opens `connection.transaction()`. Each failed half way, and now left half of its writes, in silence. No wrapper can do both, since the same block must save its first write under one promise and not under the other.
The one transaction stays, because wherever it differs from the plain pool the caller gets an exception. It is also the only way behind a pooler.

## node-postgres

Connecting outside any caller's context would have made such writes fail, and missed connections that the plain pool opens. So the wrapper binds the callbacks of the pool's `connect` and of each client's `query`, and runs a connection's other events for nobody.
A transaction's client also refuses queries after its end, since those would join the next caller's transaction. Callbacks of other libraries are beyond its reach.
