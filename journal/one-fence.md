# One fence, and which requests wait

## Problem

Since keys are published one at a time, a partition fences a key by itself. The coordinator still issued 0.3.0's leases of 20 to 150 ms,
which no partition obeyed, and `fences` counted those. So a run could show a fence where nothing had been turned away, and the reverse.

Refusals were also far over the target of 250 ms: 4,106 ms in one night of three, and about 20 s in `arena`. We suspected the wide fence (0.3.0's siege).
Logging the cause of each refusal showed none from it. The long ones were requests that their **handler had rejected** after reading a wrong cell.
A rejection is final, so these got `under-repair` until their key switched, which in `arena` is near the end of the repair. A player whose coins
had drifted a little waited for that, to hear "You have that already".

## The fence

The coordinator now sends one flag, wide or not, from the same evidence as before. Each directive renews it for a second. Partitions count
a key when it first turns an action away, and again only after it has switched. The stored values kept their places, and the count is
a new last field of a report, so 0.3.0's data needs no conversion.

## Rejections

The request is run a second time, on the key's draft, and waits only if it might succeed there. The question was how far to trust a draft
whose key still has visits queued.

`lab bench app arena --shape compact --rate 1000 --warm-up 0 --no-references --scale 0.05 --partitions 3`, single runs on a machine with a load of
50 to 115 on 32 cores. The repairs took from 10 to 29 s, so the counts say more than the times. The oracle agreed with each run.

| A draft with queued visits is | Seed | Players rejected on wrong cells | Held, and rejected in the end | Longest of those |
|---|---|---|---|---|
| Never consulted, nor any other (before) | 1 | not logged | not logged | 6.3 s |
| Not trusted | 1 | 7 | 3 | 21.0 s |
| Trusted in full | 1 | 7 | 0 | |
| **Trusted for guards that hold either way, and for cells that it leaves alone** | 1 | 5 | 2 | 1.8 s |
| The same | 2 | 4 | 4 | 11.0 s |

In each of the three logged runs of seed 1, one purchase waited for 11 to 15 s and then **succeeded**: the agent had taken half of that player's coins.
It is among the players counted. No design shortens that wait, except by telling the victim "Not enough coins" for good.

Full trust is the quickest, and gave no answer that we know to be wrong. We did not keep it. Half way through a row's history, the draft holds an old balance,
or a part of the agent's withdrawals, and a final no would rest on a value that is known to be unfinished. To choose it anyway, pass `true` for `complete` in `Retrial`.
What the kept design holds in vain lasts as long as the key has queued visits, so it shrinks with the repair.

We did not build two others. Values in each row's mark would make every repair pay, in log and heap, for a rare request. A time limit on the wait meets the target by giving the wrong answer.

In `night --shape compact --history 0 --scale 0.2 --rate 4000`, a rejected scan waited 1,393 ms in one of two runs before, and none waited in three runs after, one of them with full trust.
That is too few to prove much. The longest refusals left were 71, 125 and 418 ms, in repairs of 2.6, 13 and 25 s. Where we logged them, all were at keys that were switching,
which lasts as long as one job waits for a core. Letting such an action in, and dropping the job's result for its key, would remove them. It is not built.

## Why the checks missed it

- The simulator asks that a refusal has a reason, not that it is needed. `RetrialTest` now has each kind of read with both answers.
- The test that a repair ends with a full inbox had stopped filling it. The new engine replayed its history quicker than it was written, so no fence widened, and
  all 110,000 calls ran. It passed because it asserted `fences > 0`, and the dead leases were counted. `FullInboxTest` writes its history densely, and asserts that
  no call passes and that the inbox takes no more. Without the rule that lets calls through a full inbox, its repair never ends.

## No draft is trusted any more

The design that was kept still gave wrong answers ([N4010](bugs/N4010-rejected-on-half-a-draft.md)). "No visit is queued" says nothing about messages that are yet to come, and a guard that holds on both values can still fail on the final one.

| A rejection on a wrong cell stands if | |
|---|---|
| It fails on a draft with no visit queued (0.7.0) | Wrong whenever a caller is down or slower |
| The same, once the frontier has passed the key's last action (argued) | A replay elsewhere can still add a call, as in [N1111](bugs/N1111-money-that-never-was.md). And a busy key's last action is never passed |
| Never (argued) | Right, and the player of `arena` waits again to hear "You have that already" |
| **It fails whatever the wrong cells hold** | Right, and needs no draft. Each guard on a wrong counter is tried both ways, in eight runs at most. Any other read of a wrong cell waits |

What it costs: a request that reads a wrong field, and that the right value rejects too, now waits for the switch before it hears so. So does one that fails a guard on both the live and the drafted balance.
`arena` was not measured again.

Whether a row exists is [tried both ways too](bugs/a-scan-waits-for-its-parcel.md), and a field that is empty with and without its row does not count as wrong.
