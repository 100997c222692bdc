# Finding a cell's value in the past

## Problem

A replay needs the value of a cell at an old position, in time that does not depend on unrelated history. A hot counter
has millions of adds, and a repair changes some of them.

## Options

These were worked through on paper. The last was built, and [counters.md](counters.md) later added a quick path beside it.

| Option | Cost |
|---|---|
| Fold backwards to the last set, as the model does | A counter's whole life, and wrong once that set has expired. |
| A before-image on every write, adds included | One seek. But changing one add makes every later add's image wrong. Rewriting them is work outside the closure, and live adds would extend it for ever. |
| Images on adds, with a stored step function of corrections | One seek, and a second index that each later repair has to shift. |
| Deltas in the index | Quick walks, and each delta stored twice against a budget of 150 bytes an action. |
| Images on sets only; walk forward to the next set or the live row, subtracting adds | One seek for an ordinary cell. For a counter, its adds since the damage, once. |

The forward walk has the property we wanted: its cost is bounded by what happened to that cell since, never before. It is rarely
needed at all, because a cell that the epoch has not changed still has the value that the action recorded.

## What followed from it

- Every value lives in exactly one "next slot": the next set's before-image, or the live row. Publishing a changed write
  corrects that slot and nothing else. So published history is consistent after every single action, and needs no lock.
- A counter at zero is stored as absent. Otherwise taking back an add to a row whose insert was undone leaves a stray 0,
  and the row is not byte-identical to the replay's. It makes counters a group, with no schema needed in the fold.
- Counters are whole numbers. With decimals, 1.10 + 0.005 - 0.005 is 1.100, which is again not byte-identical.
- A long walk keeps its place and yields, since it runs on the thread that serves live writes.
