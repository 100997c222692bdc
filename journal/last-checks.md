# The checks before 0.5.0

**Problem.** The upgrade check and the 188 scripts that show earlier bugs had not run since overtaking, lapses and waiting compensations came in.
A model that had written none of those ran them, on nine cores that were far too busy. [The record check](record-check.md) has its own runs.

## Fault runs and upgrades

The upgrades had 100,000 actions of history, not the usual 1.2 million. Their orders before the upgrade are [a fixed list](stored-data.md#the-upgrade-check), which is narrower than the random operator.

| Run | Commit | Seed | Result |
|---|---|---|---|
| Three replicas, 3 minutes | `5d943513` | 168524847894359 | Right: 52 faults, 105 repairs, 24 overtakings, 140,850 writes |
| Five replicas, 3 minutes | `802da292` | 231400711293454 | Right: 44 faults, 102 repairs, 14 overtakings, 112,319 writes |
| 45 s, at the lowest priority beside a whole build | Before `b8e131cf` | 228738262514557 | 4 `stalled_writes`, and nothing else. Its p99 was 11 s before the first fault |
| From eb0069d9 | Before `b8e131cf` | 198614551 | Right, 284,009 actions |
| From c61fad5d | The same | 18631733 | Wrong: 14 errors about two results of bookings |
| From 54952cf | The same | 77877735 | Wrong: 27 cells, 179 records and statuses, and 9 outside effects |
| From c61fad5d | `802da292` | 2698532728 | Right, 223,866 actions |
| From 54952cf | `802da292` | 939619065 | Right, 140,102 actions |

**The two wrong upgrades were the oracle's.** In 0.3.0, the follow-up of a void gave the result's action a plain `undo`, which the next rebooking replaced. The engine goes on so.
The oracle took it for a person's, which now outlasts a rebooking, so `unpick verify` called a right repair wrong. With the rule in `Orders.about`, it verifies both runs' stores. The 9 outside effects were not judged again.
Earlier runs seldom met this, since it needs a revocation, a reinstatement and a revocation around the upgrade. A partition cannot tell whose such an `undo` was, so a person's ends too, as it did in that release.

## The scripts

One pass at `d3081cd1` gave 172 right.

| Scripts | Why not | What was done |
|---|---|---|
| K42 | A request that its handler rejects waits | It is among the known limits |
| K8, K9, N32, N39, two of N43 | They expect 0.4.0's questions about fixes by hand, or no second approval | They already had reviewed replacements |
| N28 | Its charge now waits for the open decision | A copy demands that wait, releases the charge, and passes |
| N91 | Its decision now lapses before it is answered | A copy answers past the retention and before the lapse, and passes |
| K10 | Its mail server counted a mail that was broken off before the final dot | A copy counts only whole ones. On one starved core it showed such mails, and the right ones once |
| K15 | It found no release 0.3.0 to start from | It passes with one |
| K33, K41, N14, N33, N95 | Time ran out: a token of 2 s, four turns of the five needed, and limits of 900, 40 and 30 s | They need a quieter machine |

## All of it again, at `bfa20611`

The runs shared 32 cores, and the upgrades had 300,000 actions of history.

| Run | Seed | Result |
|---|---|---|
| The record check | 69806 | Right: 44,717 writes, 25 faults |
| Three replicas, 4 minutes | 204337719890054 | Right, 45 faults |
| Five replicas, 4 minutes | 10563808995199 | Right, 54 faults |
| From 54952cf | 2943821744 | Right, 333,032 actions |
| From c61fad5d | 523229107 | Right, 466,103 actions |
| From eb0069d9 | 2361412119 | Wrong: one needless revision among 473,331 actions, and no wrong value |

Release 0.4.0 had written that revision before the upgrade: it stored the same guess about a fix by hand twice. The oracle already took those guesses as recorded, and now takes their repeats too. `unpick verify` then passed on those stores.
Two scripts, of N29 and N30, broke themselves this time. They must apply a plan before it is drafted, and were rightly refused when they came second.
In all, 182 of the 188 scripts were right. The other four were K42, and K33, N33 and N114, which ran out of time.

## At `a51dbbc4`

On a quieter machine, the five scripts that had run out of time or come second were right. So was the upgrade from eb0069d9 (seed 3272022838, 407,545 actions).

The record check **failed** (seed 528821, 44,680 writes, 218 repairs), with four missing decisions and nothing else. Each of those actions had been kept twice, on different values, and a later repair brought back exactly the values of the first keep.
The engine honours every keep, and the check's model remembers only the last. The model was not changed, and the run was not repeated.
