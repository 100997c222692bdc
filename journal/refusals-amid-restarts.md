# Refusals amid restarts

With 50 services and a kill each second, writes are refused for 11 to 21 s, against a target of 5. **The target is still missed.** This page has why, what was tried, and two smaller causes that were removed.

## How we knew

On 24 machines that were a third idle (4df626eaf), the repair took 28.9 s. `weigh` and `scan` were refused for 10.5 s, and nearly every other kind of write for 3.9 s. So it is not the crowding of one machine.

[A rig](patches/refusals-amid-restarts.patch) runs the fleet's real machines in memory and in virtual time, on 7,000 damaged actions. A service is away for 4 to 5 s, and a failover takes 0.6 to 1.8 s. A new leader is slow for 6 s, and an ordinary job waits 0.3 s for its node.
Those delays are our guesses, and no oracle checks it. It gave refusals of 4 to 13 s.

A refusal there has three parts: the rest of the restart that was under way at the [seal](nobody-up-together.md), that leader's slow drafting, and the switch on leaders that are killed again.
The longest are at or beside the slowest partition. So freeing the other regions lowers the number of long refusals, and hardly the longest.

## Options

Seeds 1 to 12 of the rig, mean (range). The counts are sums.

| | Repair, s | Longest refusal, s | Writes refused | For over 5 s |
|---|---|---|---|---|
| Before | 20.4 (15.1 to 29.1) | 8.6 (3.8 to 13.4) | 1,664 | 325 |
| No seal amid restarts, but quick [rounds](publishing-in-an-outage.md) that leave out whoever lags | 34.4 (18.8 to 88.5) | 12.7 (5.0 to 61.9) | 8,730 | 1,004 |
| The seal opens for 0.6 s after each 2.5 s, and those that are down keep their promises | 38.1 (20.6 to over 90) | 13.9 (6.6 to 22.7) | 4,613 | 441 |
| The seal, and under it quick rounds of those that have come to rest | 19.4 (15.1 to 27.6) | 8.1 (5.3 to 14.0) | 3,083 | 273 |
| The same, but never without the tariff's partition, which the rig names | 19.8 (15.1 to 28.1) | 7.3 (3.2 to 11.8) | 2,757 | 149 |
| **Drafting under a seal passes the node's budget** (kept) | 19.8 (13.3 to 28.1) | 7.6 (3.8 to 12.1) | 1,672 | 269 |
| The last two together | 19.4 (13.7 to 27.6) | 7.3 (4.4 to 12.2) | 2,284 | 128 |

- **A wrong guess: rounds alone would be best,** since a held cell stays open. But the [guard](guarding-a-switch.md) then refuses whatever looks up a service that was left out, until a later round.
- **Another: an opening costs little.** Each lets in work that takes promises back, and the kills hit those partitions before they rest again.
- **Rounds under the seal** halve the long refusals, but refuse more writes in all, and need a rule for which absence is too costly. They have not been through the simulator. They are worth another try now that a sealed round refuses less (below).
- **The kept change** costs live writes the CPU of what is left to draft at the seal. Its gain in the rig follows from the 0.3 s that we chose, and has not been measured on real nodes. `DraftingUnderASealTest` had 207 and 112 refusals without it.

## A sealed round refused too much (K449)

Until its clearance, a round refused every write to a key with a draft, since the reach was not known yet. In the rig with billing down, that rule and the guard's others made about 360 of 409 refusals, all within a round of 0.5 s. The rule came in 0.7.0, and its own benchmark had shown six times as many refusals.
It also fits the 3.9 s above, with 30,846 refusals away from the damage: the coordinator was away for about that long, and a seal outlasts it. We have no trace that shows a round was sealed then.

The unsealed round before it has already worked out a reach. A sealed round now announces that as its **bound**, and a request that reads nothing within the bound passes, as it would after the clearance.
If the round's reach turns out wider, nothing is cleared, and another is sealed with the wider bound. Reads are only learned, so that ends.
The same run of the rig then had 55 refusals, and the live p99 fell from 311 to 44 ms. The rig's kills and `lab bench outage` were not run again.

A leader that is new under a seal has no bound until the coordinator speaks, and refuses as before. Calls wait as before too. The bound is not stored.

Tests: `SwitchGuardTest.aSealThatOutlastsTheCoordinatorHoldsUpOnlyWhatReliesOnTheBank` and `aRoundIsSealedAnewIfItReachesMoreThanWasAnnounced`.

## In the simulator

With both changes, 200 fresh seeds of `--outages`, 40 of `--restarts` and 24 mixed ones showed no third value. Seed 686577010241 of `--outages` fails `MoneyStartsFromTheLedger`, and does so without them too.

## What is left

- **A write that only replaces a wrong value** waits for the seal like one that reads it. `quote` and `weigh` do that, and they are most of the longest refusals. Its replay changes no result, but it queues a visit after the partition's promise, perhaps below the final frontier. Letting it in needs a key's draft to take a live set without a visit. Not built.
- **The first switch job takes the keys that writes waited for under the seal,** and is an ordinary job. A write can hurry only a key that no job has.
- A write that reads a wrong value which a restarting service may change must wait for that service, or the repair could not end. With restarts of 6 to 10 s, as on those machines, no rule under a seal meets 5 s for it.
