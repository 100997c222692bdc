# N6001: Two amendments of one item no longer added up

- **Found by** an outside check of the last fixes, by a model. [N5501's fix](N5501-an-amendment-passes-to-another-numeric-id.md) had caused it.
- **How it showed.** One operator amended a line's price, and another its count. Once the first was revoked, the invoice awaited a decision, and `keep` lost the count.
- **Cause.** An amendment knew its item only as its author saw it, with the other amendments in it. Any change in those made it another item.
- **Fix.** An item that is not found so is sought again without the plain values that amendments have set (`Changes.Changed`). An amendment stores its list in that form too, if it differs.
- **Rejected.** Only that form. A repair of a price that one amendment replaces would then lose the item for a second.
- **Left.** An amendment of 0.7.0 has only the first form, so it is asked about if one that it had seen is taken back.
- **Tests.** `AmendedLinesTest.oneAmendmentOfALineHoldsWhenAnotherIsTakenBack`, and `ChangesTest.changesToOneItemAddUp_inAnyOrder_andEachHoldsWithoutTheOther`.
