# What an action in doubt keeps

## The problem

Up to 0.4.0, an action in doubt kept its last run, so state depended on the path. Revoke a price (999 to 70) and then a cap, and the rejected charge kept 70.
In the other sequence it kept 999. A take-back then had to guess at runs that never took place, and so did the redo of a lost repair. `PastRuns`, `Rework` and
`EarlierWorld` did that guessing, with four lists of repairs in each brief. Some twenty bugs were fixed in them one by one, and five were still open.

"A doubt changes nothing" and "state depends only on the orders in force" cannot both hold. We gave up the first.
[The manual](../docs/internals/replay.md#what-an-action-in-doubt-keeps) has the rule.

## Options

| Kept run | Result |
|---|---|
| The last run | On random orders about one call, 94 of 990 shuffles, 7 of 553 take-backs and 51 of 993 redos ended otherwise. On generated applications, 33 of 200 seeds broke a law. |
| The recorded run, under the action's own orders | Pure, but a charge that is over a new cap gets its revoked price back. Six more tests showed that. |
| That, and then each changed cell in turn, once (a prototype) | No difference on those random orders. Twelve tests broke, three of them about facts. It costs a run for each cell, so a scan of n changed rows costs n². It can also give a deleted row's empty fields to a row that still exists. |
| That, and then each changed table or field, twice, with stored values for facts (**chosen**) | 0 of 400 seeds broke a law. The schema bounds the runs, not the data. |
| Nothing, if the call's new input is rejected | Not built. It would refund every such charge before anybody had decided. |

One pass is not enough. A purchase that was amended to ten items is over the cap at the revoked price, and within it at the right one. The amendment is tried before
the price, so only a second pass takes it.

## Facts

A `replace` used to run a fact "in the repair that gives it", which no redo can reproduce. The order now stores what its author saw. Only orders about facts do so:
for any other action, stored values would make the same amendment a different order at each moment, and step 2 finds the right values without them. With facts among
the random orders above, 19 of 296 shuffles differ, since an amendment that is given after a revocation has seen the new price.

Orders from earlier releases have no such values, and take them from the revision of their repair. Converting them would need the coordinator's pages and the partitions' history at once.

## What users lose

- An action that one repair mended and the next puts in doubt can return to a revoked value. That is a *relapse*. The repair's outside effects then wait for a second approval. The first does
  not count, because a script or `--apply` gives it unread.
- Bug N32 had a call at 1,000 withdrawn by one revocation, and made again and rejected after a second. Its fix kept nothing. The same revocations in the other sequence are an
  ordinary `now-rejected` call that keeps 1,000, so the first law forces 1,000. It is now a relapse, and nothing is charged unasked.
- A call that only a repair had let succeed, and that a later one rejects, is no longer asked about. It is rejected, as it would have been live.
  The only pure alternative asks about every rejected call of a replay. A failed call that somebody has run is the exception: it is asked about, but has no results meanwhile.

## Wrong guesses

- The trials first tripled the runs of a plain `now-rejected` action (150 for 50). A trial that would see just what the refused replay saw is now skipped, which gives 50 again.
- A `run` on later code need not read what the record read, so nothing noticed when those values came back. In a pure rule, every value that picks a case must be among the revision's reads.
- Relapses were first found by comparing with the published reads. A doubt's reads are the values that were right, not those of its kept run, so a step towards the right price counted too.
  The published kept run is now worked out again.
- That hid the relapse of a doubt which 0.4.0 had stored with its last run. The recomputed run now counts only if it gives the published results, or no repair ever ran the action.
- That comparison took the recomputed run's writes as they left the handler, and the published ones as they lie on the rows. So a write that waits for a missing row never matched,
  and each better input for it counted as a relapse. In a fault run (seed 263340249696223), a new tracking number for an undone order so held an automatic follow-up's mail.
  Both sides now go through `KeptWrites.onRows`. The seed stalled again on the old code, with an action that had been in doubt, re-executed, and in doubt again.
  The run's last wait approved nothing, although a follow-up can have a true relapse, as when a new booking brings a withdrawn call back. It now approves those, and names the repairs that it gives up on.
- A `run` on code newer than a patch counted as "not patched", so an action with unchanged reads got its faulty recorded results back. Seed 92000147 showed it.
