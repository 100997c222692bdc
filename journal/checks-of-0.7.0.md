# The checks before 0.7.0

A model that wrote none of the product ran these on eight crowded cores, mostly four clusters at a time, while fixes were landing. Each row names its commit.

## The scripts of earlier bugs

SCRIPTS

## Fault runs

All had the shape `compact` and, but for the first, `--rate 500 --scale 0.02`.

| Commit | Form | Seed | Faults | Writes | Verdict |
|---|---|---|---|---|---|
| `8c4059c4a` | CI's, with the seed that had once failed there | 5487164561559 | 10 | 81,992 | Right. A seed does not repeat the timing, so that failure stays untraced |
| `107c062fd` | `--restores` | 125729584573674 | 2 restores | 19,581 | Right |
| `107c062fd` | `--replicas 5` | 134806989278946 | 27 | 128,233 | Right |
| `77354aa41` | `--healing` | 158498692401884 | 26 | 121,109 | Right |
FAULTS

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
RECORDS

**532237 was the product's.** An adjustment had bounced, and after a resume the operator truly gave the receiver's total. All of it was refunded, where 250 should have stayed. [`99a8fd7a0` fixes that](ask-what-the-receiver-holds.md#a-total-that-a-failure-had-split).

In 125699 the script looked for the upgrade's order only in the audit's newest page, and now looks at once. It also did not know that what a person has left can be listed under the effect's id with a suffix. It still demands the `leave`.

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
PLANTS
