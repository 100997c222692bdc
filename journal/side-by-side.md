# Repairs side by side

One repair published at a time. Three urgent actions waited 47 s behind 990,000 unrelated ones, and an outage stopped every later order.

## What assumed one at a time

| | Trap |
|---|---|
| `lastDone`, `released`, `settled`, receipts, netting rounds, reviews, redos, a moved call's past | Each compares epoch numbers to tell what has ended |
| The large repair's drafts | They are differences from published history, which the small one changes |
| Its copies of other partitions' cells, and its messages on the way | They would bring old values back |
| Its frontier | Nothing below it can be drafted again. An idle partition must not wake by itself |
| Its revocations | It took them at its start, and would bring the small one's requests back |
| A large key's entries | They are published ahead of its rows, so history and rows disagree |
| Memory | It was divided equally, so a tiny draft would have made the large one spill half of its own |
| Live traffic | It can lead the small one into the large one's cells after any check. Neither could then give way |

## Choices

| Question | Chosen | Instead of (argued) |
|---|---|---|
| Order of ending | The overtaker gets a **lower** number. Ordinary epochs are even, with a gap below, and overtakers odd. So the first row needed no change | Numbering completions apart, which changes nine stored forms |
| Growth after the check | Two phases. The touched partitions pause the large one, refuse what would join the small one, and vote. Then it gets one frontier, at the end | Two open publishers with locks. They can deadlock once both have published |
| What the large one makes of it | The same as of live traffic: it visits each action, asks again for its look-ups and its input, and tells its cells again | Drafting a whole key again. A hot key has 100,000 entries |
| Lowering the frontier, so that nothing ever waits | Not built. Entries that are published would be judged twice | |
| What a new coordinator knows of the frontier | Nothing, so it allows no shared cell | Storing it, which puts a commit before every directive |

The first form compared keys. In Tidewell's mix a third of all writes scan a parcel, and another third add to a hot account or product, and a night touches nearly all of those keys.
So it was replaced, before it was measured, by one that compares cells, and lets adds commute.

## Only touched partitions

A verdict names its partition, and reaches others only by messages. So the coordinator waits only for those, and a decision ends in an outage.
The trap is a bystander that reads a wrong cell live. Its source now writes to it once, which makes it take part.

The simulator found one more: an overtaker leaves work for the large repair in a partition that was a bystander of that one.

A revocation still opens in every partition, since any may have the principal's requests. One that finds nothing used to exchange 20 messages a second with the coordinator until the end,
and now exchanges 5 (counted by `OvertakingTest`). `lab bench wide` was not run again. Not opening the epoch there at all is not built.

## What went wrong

- A call that exists only in the large repair's draft is no action to the small one, which passed it by without a trace. So a decision about such a call was lost. Empty positions now count as visits.
- The large repair's sums of money and counters kept what they had counted against the old history.
- The oracle could not replay an overtaker once live actions had seen the other's work. It now finds that position, judges exactly before it, and after it only the keys that the other has not reached. The end of the large repair is judged whole.
- Of 18 planted faults, the first directed tests missed six. No test or seed is known to need the rule that hides the large repair's staged entries, so it has no planted fault.

## Measured

`lab bench together --no-references --warm-up 15 --every 1.5`, 32 cores, one run: `median_small_s` 0.16, `slowest_disjoint_s` 0.22, `repair_s` 50 for 3.5 million actions, live p99 80 ms, longest refusal 148 ms.
A time limit ended it during its check, so it is **not known to be right**, and it printed no `collided_share`. The run alone met a contended host and did not end, so the cost to the large repair is unknown.
At scale 0.4 on four busy cores, a run was right, and none of its 25 small repairs collided.

## Left for later

- **A second revocation in an outage** waits, since the absent service may have its requests. To publish a part it would have to stay open beside the first, and could then grow into that one's cells.
- A large **plan** is still drafted afresh after each repair. The same rebasing could keep it.
- Epoch numbers end at a billion, and a revocation uses up 4,096.
