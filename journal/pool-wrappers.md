# Naming without changing

## The problem

A pool's wrapper should change the caller's name and nothing else. An outside check, by a model, found that psycopg's added a transaction, and so lost writes (N4605), and that node-postgres's gave callbacks another caller's name (N4602).

## psycopg

| Option | Why, or why not |
|---|---|
| Keep the transaction, and raise if it has failed | No silent loss, but a program with autocommit or `commit()` still saves other rows. It is kept for poolers |
| Wrap each statement in a transaction | That swallows a program's own `BEGIN`, and fails `VACUUM` |
| Send the name in one pipeline with each statement | A pipeline takes no `COPY`, and no text of several statements |
| **Name the session while it is lent** | Chosen. Behind a pooler that would reach other callers, so it is done only if the server's process id is the one that the client was given |

A block of one statement takes five round trips and not four, or three with autocommit. A connection whose name cannot be taken off is closed.
A program that had autocommit, and relied on the wrapper's transaction, must now open its own.

## node-postgres

Connecting outside any caller's context would have made such writes fail, and missed connections that the plain pool opens. So the wrapper binds the callbacks of the pool's `connect` and of each client's `query`, and runs a connection's other events for nobody.
A transaction's client also refuses queries after its end, since those would join the next caller's transaction. Callbacks of other libraries are beyond its reach.
