# The checks before 0.7.0

A model that wrote none of the product ran these on eight crowded cores, mostly four clusters at a time, while fixes were landing. Each row names its commit.

## The scripts of earlier bugs

We ran 341 of the 405 scripts, on `8c4059c4a`, `107c062fd`, `77354aa41` and `00eb29e14`, and 334 were right at once. N3001 to N3010 were right again on `71b920592`.
The 20 of N1101 to N1120 were run by another, and were right on `dbb1285b3`. So were the 43 of attached databases, on `8c4059c4a` and again after `500333815`. K42 was not run, and is a known issue.

[Two](patches/stale-scripts.patch) [patches](patches/n1113-script-answers-after-applying.patch) bring outdated ones up to today's manual.

| Script | At first | Then |
|---|---|---|
| K4, K7 | Wrong and broken. Both predate the manual | Right, with the changes that their bugs' files had recorded |
| K15, N1020 | Broken: no git history beside the build, and no qemu | Right, with those |
| N1001 | Broken: a new build's start cache took longer than it waits | Right |
| N14 | Out of time after 500 s | That run went on, and all 15 restores were right |
| K41, the services take turns | **Wrong:** done after 127 s, where it allows 120. Its nine nodes took 18 s for each of seven turns | Right on `7432ed7b6` with less load: 98 s, and seven turns again |

## Fresh seeds

| Commit | Seeds | Failed | What became of them |
|---|---|---|---|
| `8c4059c4a` | 5,140 | 7 | Fixed, the check's error, or a known wait |
| `d372036f2` | 9,960 | 8 | The same, or a known cost |
| Two commits in between | 6,322 | 1 | 693285858287, a write that waits in an outage. Not traced |
| `8b41fc070`, the release's code | 10,262 | 8 | **Not traced** |

Repeat one with `./unpick lab simulate --seeds 1 --seed N --trace`.

| Seed | Check | It says |
|---|---|---|
| 601931913254 | `StateEqualsSerialReplay` | 23 errors after a resume. The first is a missing decision |
| 601931914951 | `CellsSwitchWhole` | A cell was seen with a value that the check cannot explain |
| 601931915689 | `EffectsOutliveDeployments` | No result stands for a booking |
| 601931917116 | `SumsAreExact` | A repair's sum differs from what it moved |
| 601931919077 | `RelapsesAreCounted` | A revision names repairs as withheld that the check does not expect |
| 601931912103 | `EverythingEnds` | The work has no bound, after a resume |
| 601931913485, 601931916966 | `OutagesHoldUpLittle` | A write waits in an outage |

## Fault runs

But for the first and `tidewell`, all had `--rate 500 --scale 0.02`.

| Commit | Form | Seed | Faults | Writes | Verdict |
|---|---|---|---|---|---|
| `8c4059c4a` | CI's, with the seed that had once failed there | 5487164561559 | 10 | 81,992 | Right. A seed does not repeat the timing, so that failure stays untraced |
| `107c062fd` | `--restores` | 125729584573674 | 2 restores | 19,581 | Right |
| `107c062fd` | `--replicas 5` | 134806989278946 | 27 | 128,233 | Right |
| `77354aa41` | `--healing` | 158498692401884 | 26 | 121,109 | Right |
| `00eb29e14` | `--only upgrade,kill,pause --tls` | 95148092886613 | 3 | 171,091 | Right |
| `00eb29e14` | `--backup` | 40208354747992 | 20 | 154,149 | **Wrong:** two `stalled_writes`, and nothing else |
| `00eb29e14` | `--shape tidewell`, at 300 writes a second | | | | **Stopped by hand** after 90 s, with a stalled write |
| `71b920592` | `--backup`, the same seed, on less crowded cores | 40208354747992 | | | Right. A try before it was void, since we deleted its folder |
| `71b920592` | `--restores` | 245207163659792 | 2 restores | 28,582 | **Wrong by the check,** which [is mended](replaced-tests.md#a-holding-that-is-unknown). Those stores were not judged again |
| `7432ed7b6`, with the mended check | `--restores`, the same seed | 245207163659792 | | | Right |

The retail demo was right from a fresh clone of `7432ed7b6`. `tidewell` was right there too, with 31 faults (seed 150905353147299). The shape `fleet` was not run.

The two runs with stalls ran at the same time as two other clusters: over 30 nodes on eight cores. The stalls began when the 21 of `tidewell` had started, and followers then lost sight of a leader again and again. We take them for a lack of CPU, and have not proved it.

## The record of clients' requests

[The check](record-check.md) was compared with the manual again. [Its patch](patches/record-check.patch) has these changes.

| Promise | Judged by |
|---|---|
| A status only moves forward | A loss now excuses only a status that was read before its resume. It had excused any for the rest of the run |
| After a loss an effect can get a further line | One for each loss since its repair was ordered, and none beside an open line. Any had passed |
| No serial number comes twice | The rule of before, which never had an excuse. `SLOW=resume` resumes from a leader that is cut off |
| An upgrade ends under load and kills, is on record, and changes no answer | `UPGRADE=1`, to a build that cannot link with this one |
| A repair ends though some service is always down, and a long absence lifts its seal | `SHAPE=ring`. The services take turns, and each turn takes one of the coordinator's replicas |
| An erasure that a resume has lost is asked for again | `lost-erasure` |

The ring met a seal in only one turn of 63, since its repairs are small. **So the stored seal is hardly checked from outside,** except by the script of K41.
Not judged: the date on which erased bytes are gone, the size of a gap in serial numbers, the client libraries, attached databases and the backup.

| Commit | Seed | Settings | Writes | Verdict |
|---|---|---|---|---|
| `8c4059c4a` | 185896 | `UPGRADE=1` | 4,771 | None. The script broke |
| `8c4059c4a` | 125699 | `UPGRADE=1` | 25,338 | Wrong by two faults of the script |
| `8c4059c4a` | 455573 | `SHAPE=ring` | 15,208 | Right |
| `107c062fd` | | `lost-erasure` | | Right, after a slip in the script |
| `107c062fd` | 532237 | `ord` resumed | 9,001 | **Wrong** |
| `77354aa41` | 318803 | `ord` resumed | 8,311 | Right |
| `77354aa41` | 603448 | `ord` and the coordinator resumed | 7,242 | Right |
| `77354aa41` | 362063, 113064 | `SHAPE=ring`, by kills and by pauses | 13,245, 6,115 | Right. No repair took over six turns |
| `00eb29e14` | 810024 | `erase` | | Right |
| `00eb29e14` | 334433 | `UPGRADE=1` | 26,768 | Wrong by the model. The same record is right by the mended one |
| `71b920592` | 561888 | The defaults | 11,466 | Right |
| `71b920592` | 585854 | `SHAPE=split` | 11,229 | Right |
| `71b920592` | 257489 | `SHAPE=free` | 12,189 | Right |
| `7432ed7b6` | 611444 | The defaults | 12,554 | Right |
| `7432ed7b6` | 410186 | `SHAPE=split` | 9,961 | Right |
| `7432ed7b6` | 789496 | `ord` resumed | 7,743 | Right |
| `f15e62812`, the release's code | 465724, 427485, 30458 | The defaults, `split` and `free` | 12,066, 12,788, 12,821 | Right |
| `8b41fc070` | 253985 | The defaults | | Right |
| `8b41fc070` | 265879 | `ord` resumed | 9,185 | **Wrong,** by an untrue answer of the script |

**532237 was the product's.** An adjustment had bounced, and after a resume the operator truly gave the receiver's total. All of it was refunded, where 250 should have stayed. [`99a8fd7a0` fixes that](ask-what-the-receiver-holds.md#a-total-that-a-failure-had-split).

In 265879 a fee's question said to send it if the lost run's fee "has been taken back, or is to be". The script saw that fee standing, and answered `happened` 0.2 s after its reversal had arrived.
A second reader agrees. The script is not mended, and a person could slip in the same way.

In 125699 the script looked for the upgrade's order only in the audit's newest page, and now looks at once. It also did not know that what a person has left can be listed under the effect's id with a suffix. It still demands the `leave`.

In 334433 an operator answered a question that a revocation had reopened, and that revocation was then stopped. The manual lets that answer stand, and so did Unpick. The model had ignored stopped revocations, and now demands the answer.

In both upgrades the check of the new build took over three minutes on those cores.

## Planted faults

The ones that had not been seen caught, those that were refitted or added since `2059eb325`, and all five of `--payments` were planted. Six are new, for the rules that this release added last.

| Fault | Caught by |
|---|---|
| `hold-at-withheld-results`, `twin-elsewhere-missed`, `held-cells-fenced` | Seeds 96, 73 and 31 |
| `write-spoils-a-switch` | Seed 31 of `--outages` |
| `compensation-does-not-wait` | `CorrectOnceTest`, which it now names. 93 seeds had missed it |
| `cluster/moved-booking-voided` | 263 duplicates |
| `cluster/compensation-under-new-key` | Only as a hang: its compensations never ended, so the stores were not checked |
| `redo-skips-a-repair` | `LostRepairTest`. It had planted nothing, since epochs are no longer numbered one by one, and is rewritten |
| `ceiling-is-not-inherited` | `ReplacedLeaderTest`. **270 seeds of `--losses` missed it,** so `NoNumberIsIssuedTwice` has not been seen to fail |
| `draft-outlives-switch` | **Nothing:** not 249 seeds, and not `SlowJobsTest` |
| `waiting-closes-decision` | **Nothing:** not 303 seeds of `--losses`, and not `EndingAloneTest`. That test no longer reaches its case, since a repair now publishes nothing while an older action waits. It would need an outage |
| 55 others | The simulator, within 132 seeds, or the test that they name |
