# Queries, and what to alert on

## A query is an action

A token that could only read could not run a handler. An unrecorded query would be cheaper, but its answer would need a receipt for all that it read: rows, scans,
guards and look-ups. Without one, a write based on a wrong total would be invisible to repair. A recorded answer has a receipt already, so a query is recorded. In the
test kit it takes 9 to 14 µs, as any small handler does.

Two rules keep dashboards from flooding the decisions. A query cites nothing, and one that a replay rejects just loses its answer. Those who cited that answer are asked. The oracle
and the simulator have both rules.

A node checks the right, but the partition chooses the code, and in a rolling deployment they can differ. So the command says that it was admitted as a query, and no other handler takes it.
Decisions were a way round the new rights too: a token for one handler could have replaced the input of its principal's other requests.

## Ages are worked out when asked

With the mail server down and 1,500 corrections stuck, `status` said healthy. A time in every outbox entry would have cost each repaired effect, and changed a stored format.
So a leader looks at the heads of its queues when it is asked. A correction belongs to an action that may be weeks old, and its action's age would raise an alert with every repair. The partition
names the repair instead, and the coordinator dates it. A failing operation already had its start.

Counting 10,000 effects and 10,000 decisions by one search each took 11 ms of the partition's thread, against 0.5 for 100 of each. Counting by pages takes 6, on a busy machine.

These troubles are kept apart from a group's, which a rolling restart waits for.

## The console's false statements

- "Final up to" the present had two causes. The frontier runs ahead of the rows, and until examples had loaded the page raised it to the repair's start. The bar now counts published actions.
- `why` went from a result to the *latest* repair of its effect's action. It now takes the last one that changed that effect before the follow-up was made, and only if no person made the ruling.
- A retried decision found its questions gone, and concluded that it had decided nothing. Outboxes now remember orders' keys, as the coordinator does.
