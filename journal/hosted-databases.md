# Attaching without a superuser

**The problem.** A pilot could not attach as an administrator of the kind that hosts give, could not be sure that its pool named its callers, and left a search index with the wrong price.
No host was tried. The tests use a role that owns the tables and has only what `attach check` asks for.

## Rights

Hosts grant the same things in different ways, some by hooks that no catalogue shows. So the check tries each right and rolls back.

| What needed a superuser | Now |
|---|---|
| Event triggers | They are made only if they are absent, by the role if its host allows that, and otherwise once by a superuser. An installation used to drop and remake them. It now replaces their function with an idle one, inside its own transaction |
| `lc_messages` in two functions | Set where allowed. Otherwise the check demands English |
| `deadlock_timeout` | Set where allowed. The undo's own lock timeout is shorter than it anyway |
| Seeing when another role's transaction began | Where that is hidden, a revoked role's locking transaction is ended with no grace |
| The checks of deferrable constraints, for replicas | The table is recorded. Its undo is refused with the statement that a superuser must run |
| Another owner's `CREATE TABLE` | It succeeds, and `status` names the table until it is recorded or excluded. Hosts have whole schemas of those, so `--exclude` takes `SCHEMA.*` |

Installing first and leaving the event triggers for later was rejected: a migration in between would pass unseen.

## Naming

`SET LOCAL` outside a transaction only warns, so the write went to the pool's own role. `--require-name` refuses it. It is not the default, since installed pools have unnamed jobs.
The wrappers take the name from the running task's context, and use `SET LOCAL`, which is safe behind a pooler. `set_config` would take a snapshot, after which the caller could not choose an isolation level.
A name ends with its transaction, so psycopg's `commit()` inside the block is an error.

## Copies

Firing the application's triggers would repeat changes that the undo already covers. `--touch` has the undo set one timestamp itself, and that column stops being a cell, as a generated one is none.
The design had it in the file of rules. It is an option that stays, because giving a column back ends its table's generation, and a file that is replaced without that line would do so by accident.
