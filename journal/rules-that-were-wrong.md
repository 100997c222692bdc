# Rules that were wrong

Release 0.3.0 followed its documented rules in five cases that a user would call wrong. The oracle was written from the same rules, so it agreed.
Only a test that states the value which a person expects can find such a fault, and each now has one. The oracle has the new rules in its own
code, and the simulator catches the removal of each but the last.

## A fix by hand

The agent takes 30 of 100, somebody adds 30 without citing a read, and the repair left 130. An add reads nothing, which is what makes a hot counter cheap.

| Option | Why not |
|---|---|
| Visit every later add to the counter | 7,535 store reads for one revoked add before 3,000 others |
| Ask whenever an add equals the distance by which the repair has moved the counter | Needs no pairing, but one revoked like would question every later unlike. It misses a fix of one of two takes |
| Pair adds over all history | Monday's repaired take would claim Tuesday's delivery |
| Index requests by their amounts, and pair one for one within a repair | Chosen: 32 store reads, and one more posting for each add of a request |

The first and last were measured, on the engine of 0.3.0. The hard part was time: a request that came after the take was repaired is no fix, and the oracle cannot
know when a partition published. Treating a paired request as a *reader* of the counter removed that question. It is asked about only if the counter before it differs from what its
record says that it found. That also settles a stocktake in between, an agent that undid its own take, and reinstatement.

Two existing tests then failed: an agent restocks 1, and a customer buys 1. Exempting handlers that check the counter with `atLeast` would have spared those, and would silently double a
correction made through the same handler. A needless question costs time and a missed one a wrong value, so it is asked. The record does not say whether a principal is a person.

The simulator found two faults. `why` ended nowhere when a set lay between the pair (seed 4,834), so the trail now starts at the revoked add. And a request whose input had been replaced could
both pay and owe one amount, and its debt was skipped (seed 207).

### Totals, calls and sales

That rule had four holes, and each left a wrong value. It missed a fix of several adds at once, and one that came as a call. A sale of the same size took the
question, so the fix behind it went unasked. And a sale that was asked about kept its recorded results, so `keep` also kept a price that the agent had spoiled.

| Option | Why not, or why |
|---|---|
| Any subset of the revoked adds | Nearly every amount is one |
| The counter's distance from its repaired value | It costs a probe of the index for each changed add, and misses a fix while the agent goes on |
| Owe the running total, and the total since one was last added | Chosen. A late add changes every later total, so only a counter's first 1,000 count |
| Let sales pay totals too | Built. With 400 revoked restocks of 1 among 200 sales of 2, it asked about all 200, where 50 were due |
| Ask about no sale | A handler that writes stock off checks the floor too, and the record cannot tell it from one that sells. Only a sale that comes as a call is let go |
| Ask only about tokens of staff | The record has no role, and a script or a person may hold an agent's token |
| Pair sales, other requests and calls separately | Chosen. They are bits in the mask of one posting, so a debt that nobody pays still costs one probe |

A possible fix is now replayed like any other action, and the question goes on top. The price is more needless questions, and a posting for each add of a call that is no sale.
`night --history 0 --scale 0.3` asked about 59 and 58 deliveries before, and 88 and 90 after, of some 750 decisions. `extra_cpu_us` was 269 and 236 before, and 216 and 287 after, so the cost
is only known to be below that noise.

Totals showed that the oracle paired adds which 0.3.0 had already published, against the documented rule. It now leaves them out.

## Kept writes

A doubt kept an action's writes as they were. An insert writes every cell, so over a restored row it erased the fields that its author had never seen. It now sets only those that it filled in.

A write to a missing row stayed without effect even after `keep`, and the usual cause of that was `cited-read-changed`, since clients cite their reads. Taking `keep` away would have left only `undo`, which loses
the edit too. Bringing back the whole row would restore the agent's values. So `keep` creates the row with the fields that the action wrote.

## A plan's serial numbers

A plan issued real numbers, and so did the trial run of a request that stays refused. Handing them back on discarding would issue 2 after 7. A plan now shows the numbers that would come
next, and the drafts that drew one are made again when it is applied. Numbers from a far range would need no state, but a handler that compares its number with a limit would be planned wrongly.
An applied repair can still leave a gap, where a draft takes a number and is then overtaken.

## A field that came while the row was away

A row is deleted, its table gains a field, and somebody fills that in on every row. The restored row lacks it. Unpick cannot know the value, so the row comes back, and its action stays on the list of
decisions until somebody has seen to it. A note in the repair's report could have looked at the final row, but nobody has to read a report.
Asking only if the field has been filled in somewhere would need every partition's word, so it is asked whenever the field is newer than the action.
The record does not say when a field came, so the oracle checks only that such a question is about a row that came back. Directed tests check that it is asked.
