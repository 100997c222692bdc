# A replay that made its calls in a new order was ignored

**Found.** An outside check of the engine, by a model. A bot raised a bid, the lot was closed with one call for each bid, and after the
revocation the wrong bidder still won. Nothing was listed.

**Cause.** A replay gave each call that had been sent live its old index, wherever it now came. No call differed, so no amendment was sent.
The oracle placed calls by the same rule.

**Fix.** `CallPlaces` walks the calls to each key in the order of the replay. A call takes the first place that it has ever had and that
comes after the call before it. If it has none, it moves to a new place, and carries its former one. The callee then creates the action with
an `Origin.Home`: the position where the call first ran, and the seed of its random values. The index lists each home's other positions.
`Lineage` joins their revisions in the order of their epochs, and `Judge` judges that as one action, so rulings, questions, kept results and
serial numbers follow. The oracle now takes the places from the record, and checks the promise itself: that they run each lane in the
handler's order.

**Test.** `CallOrderTest`.

**Cost, and what is left.** A first design made each move a new action that pointed at the one before. It was dropped before it was written:
a stop would then not put the call back ahead of the actions that had run between the two places. A moved call is listed twice, as undone
and as re-executed, and it looks rows up as of its new position. Calls and origins have new stored forms, and the old ones are still read.

**What the simulator then found.** With handlers that reorder their calls, about one seed in 200 failed. An order about a position that
the call had left was lost if the call was withdrawn everywhere, and so was one that came while the new position was not yet indexed. A
call that moved past a deployment changed its code, and `why` lost the trail at a call that had moved. All four are mended.
Seed 601148 later showed a call that kept its `too-deep` question after it had moved to a lesser depth. It now runs.
