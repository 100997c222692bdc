# An incident, worked from the manual

Model-run. A model that had not read the source worked a returns-and-refunds incident from the README and `docs/`. Scripts
set up the cluster, played the agents and compared the results. The incident itself took only the product's commands, but for a
shell function that copied `--seen` marks in the outage runs.

## The incident

Three services of two partitions each: returns, payments and notify. Refunds go to a mock provider, which deduplicates and refuses to debit every tenth
customer. They declare `worth`, `adjustedBy` and `onLeft`. Mail goes to a mock SMTP server.

Over MCP, 500 agents labelled `model=v7` opened 500 bogus returns, gave tenfold goodwill and made six prices tenfold. Under `model=v6`, 100 other agents and 50 of the same
handled 750 real returns, and approved 50 of the bogus ones. Three payouts made 932 refunds to 662 customers, and 2,182 mails went out.
The traffic script worked out what each customer was owed without asking Unpick: EUR 8,673.53, against 42,720.99 paid.

## Three runs

| Run | Nodes | Faults | The 777 decisions, in three groups |
|---|---|---|---|
| 1 | 3 | None | On the plan |
| 2 | 5 | Notify down from before the order until after the approval. The coordinator's node killed while the repair waited, and another node at the second approval | After the repair, since the plan refused them |
| 3 | 5 | The same outage. One node killed 0.1 s after the approval, one after 148 of 591 debits, and one of notify's after 88 corrections | On the plan, in the outage |

Run 3 came after the fixes below, and was scripted. Runs 2 and 3 declared writes and calls in the cluster file. All three ended alike:

| | By `repair cost` | Counted outside |
|---|---|---|
| Net change, EUR | -34,047.46 | -34,047.46 |
| Taken back by the provider | | 29,876.90 in 518 debits |
| Refused, left and booked as debt | 4,170.56 | 4,170.56 in 73 |
| Customers whose books, account or mail disagree | | 0 of 662 |
| Corrections | | 490, one for each customer concerned |

In run 2 the sums are those of three repairs. In runs 2 and 3 a reader polled five tables from before the outage until after it.
No cell changed twice, and every change came in the outage. It stopped before the follow-ups of results and, in run 2, the decisions, which are later repairs.

## Where the product or the manual failed

| Find | Outcome |
|---|---|
| In an outage `repair cost` retried for 31 s and failed, before and after the approval, and the plan showed no money | It gives the others' sums, marked incomplete. `PlanInAnOutageTest` |
| Every decision on such a plan failed after 31 s, though the plan listed them and could be applied | They join it. A cascade is still refused, since it could not end. The same test |
| Money that was left dropped out of `repair cost` while a later repair asked about that effect | It counts. `MoneyTest` |
| A refusal of `--max` printed `{EUR=25000}` | Mended. `MoneyTest` |
| A token with a revoked label heard "bot-1 is revoked", and `unblock bot-1` said "bot-1 is not blocked" | The refusal names its labels. `FleetTest` |
| `coordinator: [a, b, c]` seemed allowed. The money example lacked its endpoint. The bad night ended at `apply`. Nothing said that `apply` follows an outage to its end, with a default limit that leaves the absent service out | The manual is mended |
| After `leave` for a refund, `send` for its `tells-of-left` question mails a second correction. Tried on one customer, after run 1's comparison | A [known issue](../docs/known-issues.md). A recipient's other messages wait for a step that is open, but not for the question that follows when it is left |

## Friction that remains

None of these is a wrong answer, and none has a test.

- The `fixed-by-hand` question listed ordinary credits on 85 counters, which it said the repair had "moved by 0 in all". A balance that is paid out every night moves both ways, so it will always ask.
- The kill in run 3 turned 43 refusals into `outcome-unknown`, as documented, though the provider deduplicates. Their detail begins "It arrived", which is about the refund and not the adjustment in doubt.
- `decision list --group` printed no `--seen` mark for outside effects, though a second question needs one. The plain listing prints only its first group's, and `--json` has them all.
- `repair cost` prints `25,000.00`, which `--max` refuses in Java's words. A plan's next steps offer `--limit` and no `--max`.
- A refund that is left wrong counts as `re-executed` in `repair show`. Only `repair cost` says that it was left.

## A fault run that is not explained

After these fixes, a short `lab faults` run (seed 150045446118963, on three cores of an overloaded machine) reported `lost_orders: Order 27: Apply 25 went to repair 25, and is in null`.
It was interrupted at 260 s, its folder was not kept, and it was not repeated. The fixes change only a message in approvals.

An approval that changes nothing is acknowledged and leaves no record (`RepairOrders.approve`), while `Commander.audit` demands one for each. A second approval of a
repair that the run last saw as `needs-approval` would therefore give this line. That is a guess from the code. A lost order has not been ruled out.

Such an approval is now recorded too, unless it repeats the same person and reason. That this was the cause is not proven.
