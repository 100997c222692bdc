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
