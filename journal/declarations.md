# Declarations, and checking outages

A repair can publish while a service is down only if it knows what that service cannot write or call. Learning that from
history is unsound, since a replay can take a branch for the first time. So handlers declare it.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What does `.writes(x)` alone say about calls? | Anything; nothing | Nothing. With "anything", forgetting `.calls()` loses all the gain, and nobody notices until an outage. With "nothing" the first test fails, and names the call |
| And in the cluster file? | The same; both lists required | Both. The file is edited without tests, and `calls: []` alone would fail every write after the restart |
| When is it enforced? | At each write; on the finished run | The finished run. The handler cannot catch it, and one message names all that is missing. A run that is rejected afterwards changed nothing, and stays a rejection |
| Whose declaration binds an old action? | Today's; its own release's | Its own. Undoing it changes what it really wrote. So the file's declarations are in the release's fingerprint and kept copy. A file that has none keeps its old fingerprint |
| Code or file first? | | Code. A new jar that declares more must not be broken by a forgotten entry |
| Should the suggesting command declare idle handlers as empty? | | No: they would fail at their first use. It lists them as comments |

An `upsert` needs the whole table, which is coarser than it could be.

## Checking it in the simulator

`CellsSwitchWhole` judges every committed row. `OutagesHoldUpLittle` works out reach from the declarations, the record, and reads that it
observes around the handlers, and shares no code with the engine. It ignores time, so it demands far less than the engine does: 542 of
19,842 revised actions in 200 seeds, where the engine published 5,643. The engine from before partial publishing failed it in 8 of 80 seeds.

The usual generated services are too dense for this: three fields a table, and half of all writes may insert. Runs with long outages get their own.

| Generator | Revisions published a seed, with a service away since before the order |
|---|---|
| Short scripts that seldom insert | 2.9 (300 seeds) |
| Also 6 to 12 fields, two callable handlers of 4 to 7, mostly plain edits, and damage done beforehand | 6.5 (150 seeds) |
| Also fewer narrowed revocations, and more outages that begin before the order | 8.5 (200 seeds); 732 keys switched in parts |

The check of fences was wrong at first: a request that *fails* on a wrong value waits like one that is rejected. It now judges only seeds whose jobs always succeed.
Long outages are not combined with resumes, restores or expiry.
