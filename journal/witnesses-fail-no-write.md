# Witnesses that fail no write

## The problem

A witness reads a sum's rows inside the application's commit. An outside check, by a model, found three ways in which that query failed, and with it every write to the table (N4421).
A `SET` clause failed writes in the same way once its owner had lost a right (N4413). The rule since: nothing that Unpick installs fails a write that would succeed without it, but for the refusals that the manual lists.

## The options

| Option | Why, or why not |
|---|---|
| Refuse such tables when rules are installed | A policy or a grant can change later, and a grant's end fires no check that could refuse it in time |
| Read the rows from the adapter, afterwards | They may have changed by then. It would need a second search of the journal for each sum |
| **Catch every error, and note that the witness failed** | Chosen, and the only one built. The sum is then [unknown](unknown-sums.md) |

The read is in a subtransaction that writes nothing, so it takes no transaction id. Catching errors was not enough:

| Case | What it needed |
|---|---|
| A policy that hides rows raises no error | `row_security = off`, which turns that into one |
| A migration holds the summed table, and the commit waits or deadlocks | A `lock_timeout` of 50 ms for the read alone (N5305), well below the time after which PostgreSQL picks a deadlock's victim |
| A serializable transaction fails, or fails another, for rows that only the witness read | No read at all there. A handler cannot help, since the victim may be the other transaction |
| Two collations meet | The key goes in under the default collation, which yields to the indexed column's |
| A key's type changes under a cached plan | The query reads the row from its own table, so the plan depends on that table |

The database now writes each witness from `unpick.rules`. Java did before, so neither an upgrade nor an event trigger could make one.
The guard on migrations had a like fault: once the role had lost its rights to a table with rules, it refused every statement, even `CREATE TEMPORARY TABLE`.

## What it costs

`pgbench` with 4 clients and prepared statements, on PostgreSQL 15 with `fsync` off and no adapter, on 6 cores of a busy machine. Each figure is the transactions a second of a 4 s run, and the columns took turns.

| Transaction | 0.7.0 | Now | Now, with 0.7.0's witness |
|---|---|---|---|
| An order of three lines, and its total | 5,800, 6,080, 6,333, 7,529 | 4,442, 4,984, 5,106, 4,548 | 5,341, 5,262, 4,825, 4,238 |
| An update of an older order's note | 17,447, 19,159, 24,014, 21,337 | 16,872, 18,951, 22,325, 20,241 | 18,109, 22,650, 19,492, 21,363 |
| An update inside a function, with no rule | 20,260, 22,269, 23,352, 24,274 | 20,028, 22,918, 21,759, 22,043 | Not run |

An earlier series gave 5,463 to 6,885 against 4,380 to 5,121 for the first, and 15,550 to 18,132 against 15,248 to 16,111 for the second. So the new witness costs about 3 to 8%, which is within these runs' spread.
The first guess was that it had also cost the order its quarter. The third column shows that it has not: that is the turn which a writer of summed rows now takes at its commit (N4408).
The test for a serializable transaction was added after these runs.

## What it leaves

An application that writes as a replica fires no witness, and nothing notes that. Nor does anything if a transaction becomes read only before its commit.
