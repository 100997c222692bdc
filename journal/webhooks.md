# Webhooks that poll

Nobody was told that a plan waited, or that 300,000 decisions had opened. All options here were argued, not built.

| Where events come from | |
|---|---|
| An outside effect for each | The outbox would revise and compensate them in later repairs, and each decision would be one request. |
| A log that the coordinator appends to at each move | It is exact for repairs. But decisions open in partitions, so reports would need a new part, and the log needs a bound for a receiver that is away. |
| A comparison of the cluster with each webhook's cursor | Chosen. To the engine it is an operator who polls. A receiver that comes back gets every repair that is done, and what still waits. |

The cursor and the events that it has produced are saved in one step, by a version check, before anything is sent. So a new leader repeats an event under its id, and an old one overwrites nothing.

There were two floods. Decisions are told by a count, once a minute. And each agent's answer is a repair of its own, so those get no `repair.done`.

A count alone misses a repair that closes as many decisions as it opens, which is the usual cascade. So a repair's tally raises the event too. Outside effects have only the count.
To close that gap, the outbox would keep a total of all that it has ever put to a person. Counting also wakes idle partitions every ten seconds, as a scrape does.

Webhooks are orders, and not lines of the cluster file, so that adding one during an incident needs no secret on every machine and no restart. The price is a secret in the coordinator's data.

**The feed** names a row's repair in the byte that only said "another row follows", so earlier logs read as they did. A partition without a follower notes nothing.

**Tried** once on three real nodes, with a receiver that refused every other request. A repair opened 300,156 decisions, and the coordinator's leader was killed as it was applied.
The receiver got three events, each once and rightly signed: the plan, the decisions and the end.
