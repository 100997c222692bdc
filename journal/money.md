# Money in a plan

A plan said "410 refunds compensated". They came to 5,353,560 cents, and as much again hid behind 520 decisions that no choice could settle.

## Sums

A limit needs a sum at the coordinator while the repair publishes, so partitions count gross and net as they draft, in their tallies. Counters are counted there too, since a scan would read every revised action.
The largest items cannot be counted so, because a redraft takes items out again. `repair cost` scans the actions whose effects changed. `lab faults` checks that the two agree, and the simulator checks the tallies against history.
`lab bench operator --json` times the scan on the full night, as `plan_cost_ms` and `done_cost_ms`. Those have yet to be read, and so has what the counting adds to a repair.

What a decision hides is not known until it is made. The plan shows what the effects are worth that it [could change](correcting-once.md).

## Adjustments

| Option | |
|---|---|
| As a correction (argued) | A later correction makes up for one that failed. A later difference does not: after 200 to 110 fails and 110 to 20 succeeds, the provider has 110. |
| A step of its own (argued) | Late failures, lost answers and handovers would each need a case. |
| As the reversal of a part (**chosen**) | 200 is 20 and an excess of 180, and the excess is reversed. If that fails later, or arrives after it was called lost, the existing rules for a reversal apply to the excess. |

`RandomAdjustmentsTest` checks a provider's books through 400 random stories. The simulator's oracle does not know adjustments, so resumes and moves between actions are untested with them.

## Rerun

It is a `replace` that changes no member, so the engine, its stored forms and the three laws needed nothing new. `ignoringReceipts` drops citations when the request is recorded, as read-only handlers do.
Dropping them in the replay would cover old requests too, but a deployment would then change which questions are open without any order.
