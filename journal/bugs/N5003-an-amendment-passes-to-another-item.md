# An amendment passed to the item that took its item's place

**Found by** an outside check of the core, by a model.

**How it showed.** An operator amended the price of a piano to 8,000. The agent that had put the piano there for tea was revoked, and the tea was charged at 8,000, unasked.

**Cause.** [N265](N265-an-amended-line-moves.md) let a place hold whenever nothing seemed to have moved, whatever stood there now. The oracle did the same.

**Fix,** which [N5501](N5501-an-amendment-passes-to-another-numeric-id.md) has since made stricter. Enough of the item must be left to know it by (`Places.isSameItem`). Otherwise the action awaits a decision.

| What a repair has changed in the item | It is the same item if |
|---|---|
| Only members that the amendment names | Another member is left. Where a text has changed, that must be a text |
| Only numbers that the amendment does not name | It has a text |
| Anything else | Never |

**Not chosen.** One member in common, which a count of 1 or a currency is. And no change but in the named members: an amended count would no longer add up with a revoked price in the same line.

**A limit.** Items have no declared identity. A line whose numeric id alone changes, beside a text such as a currency, looks just like one whose price changes, and takes the amendment.
The oracle asks the same rule about an item that has changed, so `verify` is no second opinion there.

**Cost.** More questions, such as for a list of bare numbers whose amended one a repair changes. The rule holds for an earlier release's amendments too, from the next repair that reaches their action.

**Test.** `ChangesTest.anotherItemInItsPlaceDoesNotTakeTheChange`, of which 8 cases were seen to fail.
