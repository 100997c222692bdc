# A newcomer follows the manual

**The problem.** Those who wrote the manual cannot see what it leaves out, and CI runs the tutorials only with their own schema.

**What was done.** A model that had seen no source, design or journal of Unpick read only the README and `docs/`, at 8c4059c4a. It is no person: it reads dense tables more patiently, and had the PostgreSQL reference open from the start.
It ran the demo, the incident page, the console, the two café tutorials, and the database tutorial with a schema of its own. The machine was busy, so nothing here is a timing.

## The demo and the café

All worked as written. After the demo, `decision keep`, `resolve` and `close`, `export audit`, `verify` and `unblock` did too.

## A schema of its own

A staffing agency, on PostgreSQL 18. Its five tables lie in the schema `hr`, with identity and UUID keys, `numeric` money, cascading foreign keys and an `updated_at`.
The application uses node-postgres, and keeps each timesheet's total by `SET gross = gross + $2`. A service works out tax from each worker's running total for the year, and pays a bank.

```yaml
derive:
  hr.shifts.pay: round(hours * hr.grades.hourly, 2)
  hr.timesheets.gross: coalesce(sum(hr.shifts.pay), 0) + expenses
  hr.payouts.amount: hr.timesheets.gross
send:
  hr.payouts: {to: payroll.pay, input: {worker: worker_id, sheet: timesheet_id, amount: amount}}
```

The owner and the adapter were no superuser. The server was not a hosted one, so a superuser ran the statements that `attach check` printed, once.
The application got 4 new or changed lines. With the new table, an index and the rules, that is **13 lines**, against a promise of under 50. The service is 38 more, and the cluster file 10.

An agent changed two hourly rates, added shifts and cancelled others, in 35 transactions. Twenty workers wrote at once, before and during the repair.
The check was a script that works everything out from the log of requests, without the agent's.

| Compared | Rows | Wrong |
|---|---|---|
| Rates, shifts, timesheets and payouts in PostgreSQL | 3, 1,611, 360 and 296 | 0 |
| Payslips in the service, with their tax | 296 | 0 |
| What the bank had paid each worker, after 47 corrections | 20 | 1, as the manual says: see below |

`verify --db` signed the repair, before and after one worker was erased from both sides. Their name and address were then in no dump, and their address in no export of history. No wrong answer was found.
But that worker was erased while the corrections still waited for decisions, and so stayed overpaid by GBP 5,937. The manual had that rule only in the middle of a list.

## Where it stumbled

| Stumble | What became of it |
|---|---|
| The rules explained every write, yet 122 of 809 decisions were in a group that the tutorial says to look at one by one. They had added a right amount to a wrong total | They are `+explained`. A transaction was that only if it had *set* a wrong cell, or been given other values |
| The same adds were listed as possible fixes by hand, on 45 timesheets | An add that its rule explains now ends as a set of the rule's result, so it is not listed. Any other add still is |
| 31 more decisions were about `updated_at`. `--touch` avoids those, but stood under "Copies of your tables" | Both pages say so |
| `why` of a payslip gave a tree that was half baselines and raw records of the adapter | It leaves those out |
| The tutorial's `decision keep --group` was refused with "More than one repair has asked", though there was one. Live work had joined the group | The message says what is true, and the tutorial mentions `--seen` |
| `attach.md` read as if no superuser were ever needed, and the statements to run were mixed with prose | The page says when. They can be pasted into `psql` |
| Four like questions each repeated three lines, in the terminal and as banners in the console, and were closed by a shell loop | They are explained once, and `decision close` takes several |
| "Once it is applied, an add that was meant to put that right counts twice" was not understood, least of all on a finished repair | Reworded |
| "The ruling covers it", "Behind it, nearest first", "would be awaiting-decision", and a value shown twice under "saw -> right" | Reworded, or shown once |
| The demo's page asked `why` of a row that had not changed | It points to the row that the demo prints |
| `repair list` had four repairs by `$unpick` that nobody had ordered | The incident page explains follow-ups |
| The tutorial left open how to name a schema, and which Java types `numeric` and integer ids become. The first guesses were right | It has a table for one's own schema |
| An erasure dropped a correction that was due | The page says so beside the command. `erase` itself still does not warn |
| `erase --check` demands a `--reason`. A baseline shows a number as changing from `0.00`. A transaction's label has the key `db` | Left |

Two refusals were helpful as they stood: one named the index that the sum needed, and one listed the tables after a mistyped name.

## Afterwards

The reader had now seen the source. With those changes and `--touch`, a like night raised two groups, `+explained` and the managers' notes, and nothing to look at one by one.
The agent was then reinstated and revoked again, each time under live writes. After each of the three repairs, every row, payslip and bank balance was right.

Then 3,000 random transactions, an eighth of them the agent's, changed hours and grades, moved and cancelled shifts, and deleted timesheets. A second database got those that were not the agent's. Four of 1,440 rows differed:

| Differed | Why | Was a person told? |
|---|---|---|
| A shift's pay, and its timesheet | The agent had changed its grade, so the pay was a copy from the wrong row | Yes, as `+unexplained` |
| A payout | Somebody had put the agent's hours back, which the second database skipped. `undo` made them equal | Yes |
| A payout | It came from a total that had gone stale, since a shift was moved out of the wrong timesheet | Of the move, but not of the total. Its simpler forms were `+explained`: [trap 10](across-the-boundary.md#traps) |

In a shorter such run, edits of a shift that the agent had made up were grouped under the total, which the rule had explained. They now go by that row's table.
