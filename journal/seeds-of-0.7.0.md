# The failing seeds of 0.7.0

[Eight fresh seeds](checks-of-0.7.0.md#fresh-seeds) failed on 4ce618cff, and two of 3,000 more. One model traced the eight and wrote a patch for each. A second checked each patch against the promise, and traced the last seed.

**None shows a wrong stored value.** Three are faults of the product: a sum, a false alarm in the oracle, and wasted work. The rest are faults of checks. The two that were put down to a resume do not come from it.
A seed repeats only on its own commit, so each was run on 4ce618cff with its fix alone or beside the other checks' fixes.

| Seed | What it was | Whose fault | Now |
|---|---|---|---|
| 601931917116 | A repair showed no money, after its partition got a leader without the effect's release | The product's: [K408](bugs/K408-unknown-sum-shown-as-nothing.md) | Passes |
| 601931913254 | A patch's release was rolled back before an absent partition had activated it. The oracle knew none of its kinds of effect, and gave 23 errors | The oracle's, and so `verify`'s | Passes. `PatchOfAnAbsentPartitionTest` |
| 601931912103 | One repair of 2,949 actions repeated 60,369 visits while a scout ran | The product's: slow, but right | Its fix took the run from 563,000 handler steps to 134,000, and it passed. It has no test of its own |
| 601931914951, 770110000361 | A waiting call was left to the replay, as the manual says. The check took it for a live write | `CellsSwitchWhole` | Pass |
| 601931915689 | A booking's result was action 6,110 of 6,731, and the check read only the first MiB of history | `EffectsOutliveDeployments` | Passes |
| 601931919077 | A repair rightly kept another on record as withheld. The check read its epoch from counts that were not stored yet | `RelapsesAreCounted` | Passes |
| 770110001411 | A resumed leader skipped serial numbers, issued one, learnt from a peer that more was lost, and skipped again | `PlansTakeNoNumbers` allowed no gap under one leader | Passes |
| 601931913485, 601931916966 | A write reads whether a row exists, and that row's changes share an action with a field that an absent service can change. It waits, as the manual's table says | `OutagesHoldUpLittle` excuses that only outside its own, wider reach | **Still fail** |

The last kind is what still fails most. Seed 883049 of `--outages` was traced to it. Seed 881061 fails the same check, on 4ce618cff too, and was not traced. A fix in the engine (argued): a guard that stops such a write has the next round count its handler as reached, for this epoch only.

## Checks that read only a first page

`Archive.actions(0, Integer.MAX_VALUE)` returns one page of a MiB. Four classes took it for all of history. `RevokedAgentsAreBlocked` was one, so it has passed long histories without reading their end.
They now share `Replicas.actions`. Every other caller in `lab`, `oracle` and `verify` was read: each pages to the end, or samples on purpose.

## The patch that was not taken

[It](patches/waits-by-the-engines-reach.patch) excuses the last two seeds by the engine's own reach. That is wider than the manual, and of three seeds that catch `held-cells-fenced` one no longer does.

## What would shorten the tail

Of 153 commits to `core` since 44460707, about 40 name a loss and 18 an outage or a seal. Each exception in the engine needs a copy in several checks, so the rate of failures measures wrong answers, cost and those copies at once.

| Proposal | |
|---|---|
| Publish nothing while a needed service is away | Three of the eight. [Rejected](guards-after-an-outage.md#whether-to-publish-in-outages-at-all), since it is a weaker promise |
| A replica that lacks a retained release fetches it, and repairs wait for that | It would delete `kind-missing`, `handler-missing` for a lost copy and the oracle's `Presence`, and make K408's sum exact. If no node has the jar, somebody must supply it. Not built |
| The coordinator acts on no order that it could lose | None of the eight, but about 15 of those 40 commits |
| Count failures as wrong, stuck or slow, and judge a run that passes its allowance | Not built |
