# K309: Checks of the simulator that were weaker than their promises

Found in a reading of the manual and the journal, by a model.

| Bug | Now | Still |
|---|---|---|
| K309 | `ShownFacts` compares what an order stores of a fact with history as it was then | An order that joins a plan is taken at its word |
| K310 | Adds by facts must be listed, and so must those that cite another cell than the counter | The other exemptions stand |
| K312 | Unchanged | An overtaker's effects are taken from its revisions until the repair ahead ends |
| K313 | A cell must have taken each overtaker that is done | |
| K319 | Hot rows and expiry are drawn with long outages, and hot rows with overtaking | A resume takes 4 s |

The new pairs failed two of 200 seeds, through the simulator's own plot: a call waited weeks for a deployment that was kept for the outage. A run with expiry now deploys at its start.

With their fixes taken out, 100 seeds found N1102 (`switch-writes-its-copy-back`) and K203 (`citer-keeps-all-wrong-values`). They missed N1105, which now has a test, N1114, and `cell-final-before-order`.
They also missed a fault that skipped K153's search of a key's rows. That patch and N1114's were not kept, so no planted fault covers those two guards.
