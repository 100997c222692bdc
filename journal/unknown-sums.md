# Unknown sums

## The problem

A sum's rows come from the journal and from witnesses, and an action can read only so many. Nothing said when some were missing. So a partial sum passed for a result (N4405), a cell with no baseline read as 0 (N4409),
and a sum that was too large was neither asked about (N4407) nor safe to answer (N4417).

The rule since: a rule has a result only from sources that are known to be complete. Otherwise its value stands, a person is asked if a row of it was wrong, and `{"as": "rules"}` is refused.

## Sums that lack rows

A missing row has never changed, or the journal would have it. So the rows that are known include all that can be wrong, and the action still reads those. If their part of the sum differs in a replay, it asks.

Calling every such sum unknown would have cost bulk orders their repairs. If the known rows give just what was written, the others add up to nothing, and always will. That holds only for a plain sum: under `sum(pence) * rate`, a rate of 0 fits any rows.

A replay tells an empty cell from an unknown one only where the recording has found a gap. At first it always looked. That was one more read than 0.7.0 had recorded, so after an upgrade `verify` failed each order with a free line.
A run of the real 0.7.0 found that. No test has its recorded sums.

## Sums that are too large to read

| Option | Why, or why not |
|---|---|
| Raise the limits | An item's `sold` may be over a million rows, and is written by each sale |
| More actions, which read 3,000 rows each | The same cost for each write of the sum |
| A counter under each parent, to which each write of a child adds | It is exact only as a checksum of right values against the database's. Every summed write would pay for that, and blind adds would have to read |
| **Remember the write, and ask when an undo changes a row under it** | Chosen, and the only one built. It costs one small record for each such write, and for each parent of an undone row |

The question is a notice: an action of its own, as for lost rows. So it is not in the plan, and comes once the undo has been recorded. A sum that began before an undo and committed after it is asked about as it is recorded.

At first only the rows that an undo changed led to their sums. A row that the agent had put right itself, or had inserted and deleted, needs no change, and so its sum stayed wrong unasked.
Now an undo shows the keys of the parents of all the work that it is about, as a witness would. Recording changes that cancel out would have needed no new mark, but erasures and rules take an undo's changes for real ones.

## Witnesses that never ran

A replica fires no witness, and one cannot write in a transaction that has been made read-only. Their sums passed for complete. Noting the session's role in each entry would cost every write, and cover only the first.
So the proof is the other way round: a sum is complete only if its transaction has a witness's mark or a turn at its commit. A witness with nothing to show writes an empty mark, unless a turn is due.
A transaction that writes its sum as a replica, and other such rows as usual, still passes.

## What it leaves

- The last write of each principal is kept for a row, and eight in all. Earlier totals may have been billed too.
- An undo says only how far back it reaches. If it takes back several transactions at once, a sum from between them may be asked about needlessly.
- Sums that 0.7.0 recorded as untried or partial are not known as such. `{"as": "rules"}` is refused for the untried.
