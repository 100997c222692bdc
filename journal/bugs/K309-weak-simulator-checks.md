# K309: Checks of the simulator that were weaker than their promises

Found in a reading of the manual and the journal, by a model.

| Bug | Now | Still |
|---|---|---|
| K309 | `ShownFacts` compares what an order stores of a fact with history as it was then | An order that joins a plan is taken at its word. It may have seen a passing draft, which no replay gives |
| K310 | Adds by facts must be listed, and so must those that cite another cell than the counter, that a later set hides, or that go against the repair's net direction | An add need not be if it had found the right value, or an earlier repair has listed it |
| K312 | When an overtaker ends, its revisions are replayed, also past the first action that saw the other repair's work. So the effects that are taken from them are judged ones | That leaves out a call which ran live as the repair ahead had corrected it |
| K313 | A cell must have taken each overtaker that is done | |
| K319 | Hot rows and expiry are drawn with long outages, and hot rows with overtaking | A resume takes 4 s |

The new pairs failed two of 200 seeds, through the simulator's own plot: a call waited weeks for a deployment that was kept for the outage. A run with expiry now deploys at its start.

With their fixes taken out, 100 seeds found N1102 (`switch-writes-its-copy-back`) and K203 (`citer-keeps-all-wrong-values`). They missed N1105 and N1114, since random orders are rarely taken back that soon. The runs of `--mistakes` find both.
They also missed `inserts-under-a-key-unseen`, which `ScansInOutagesTest` now catches.

**K309, for plans.** `VouchedFactsTest` amends a fact before and inside the plans of two revocations, in every sequence, with sums worked out by hand. The engine passed. It fails if an amendment takes its values from history instead of its plan.
It also shows why such shuffles differ: the fact awaits a decision unless its author saw the final values, and after `rerun` all sequences agree. The simulator still takes an order on a plan at its word, since its checkers have no drafts.
