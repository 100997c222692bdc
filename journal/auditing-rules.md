# A second opinion on an attached database's rules

## The problem

`verify --db` showed that the tables are as the journal left them, and that the journal agrees with Unpick's cells. The oracle then showed that the cells follow from the recorded inputs, by the engine's own handler.
So a sum that lacked a row, a rule that counted by chance, a dropped bill and a call with uncommitted values were all signed. An outside check of 0.7.0 had found each of those.

## The options

| Option | Why, or why not |
|---|---|
| A second handler in the oracle | It would read the same input. Most of those faults were in that input: which rows a sum has, and which are sent |
| Evaluate each rule in SQL, on the tables as they are | It needs no evaluator. But a line keeps the price of its own time, and says nothing of calls |
| Replay the whole journal into a second schema | It needs rights to write, and a copy of the database |
| **Follow the journal in two small worlds, and check each of the engine's claims there** | Chosen, and the only one built |

## What it checks

One world is the database as it was. The other has only the transactions that stand. Rows that never changed come from the tables, so a sum has all of its rows whatever a witness showed.

| The engine | Is wrong unless |
|---|---|
| Gave a cell a value | The rule gives that in the right world. Before the first undo, the rule must also have given what was written, or a person have said `{"as": "rules"}` |
| Left a cell as it was written, though its rule explained that and now gives another value | The transaction was asked about, or a notice names the row |
| Made a call | It has the right values of one row that the transaction inserted and left standing |
| Made none for such a row | The transaction awaits `+unsent`, or deleted as many older rows, of which it may be a new key |

It shares the journal's decoding, the parsed expressions and the meaning of an update's columns with the engine. It has its own arithmetic, joins and net inserts.
A first pass finds the rows that repairs can have changed, so its memory goes by those, and by a digest for each call.

## What it has caught

Each of these planted faults was applied, and `RulesTest` run. The audit reported all three by itself. No planted fault was run for calls, which `RuleAuditTest` covers by changing the rules after the fact.

| Fault | It said |
|---|---|
| `rule-takes-todays-value` | `is given 120 in lines.pence of a,0, and its rule gives 100` |
| `sum-forgets-deleted-rows` | `keeps 250 in orders.total of a unasked, and its rule gives 300` |
| `rule-counts-unchecked` | `is given 110 in lines.pence of early,0, though its rule does not explain the 90 that it wrote` |

It reports nothing in any other test with rules. Its time and memory on a large journal have not been measured.

## What it cannot see

- A charge that another cluster has made too, since it has only one cluster's copy.
- A wrong order of commits, since that is the journal's own.
- The cases that the report lists as trusted.

## What went wrong on the way

The first draft found a sum's table where a comment said that it was, and every sum came out null. The engine [believed the same comment](bugs/a-plain-sum-never-counted.md).
