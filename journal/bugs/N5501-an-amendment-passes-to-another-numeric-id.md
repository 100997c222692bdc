# An amendment passed to another item with a numeric id

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** An agent swapped sku 4 at 3 for sku 17 at 9,000, and an operator amended that line's discount to 1,000. After the revocation sku 4 had the discount, and -997 was charged, unasked.

**Cause.** [N5003](N5003-an-amendment-passes-to-another-item.md) let any unnamed numbers differ beside one equal text, which a currency is. It also let a named text differ, so an amended payee passed to another with the same sum.

**Fix.** An item is the same only if it is unchanged, or if it differs only in numbers that the amendment replaces and has another member. The amended item is then exactly the one that its author made.
The oracle now checks by itself that some item agrees in all that the amendment does not name. It still asks the model's rule where that item is.

**Cost.** More questions: an amended count no longer adds up with a repaired price in the same line, since that price looks just like an id. Two cases of the test expected that and the like for a note, and now expect a question.

**A limit.** An amendment of a numeric id itself still holds if a repair changes that id and nothing else in the item. That looks just like an amended price which a repair changes.

**Test.** `ChangesTest.anotherItemInItsPlaceDoesNotTakeTheChange`, of which 4 cases were seen to fail.
