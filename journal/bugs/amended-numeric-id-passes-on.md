# An amended numeric id passed to another item

**Found by** a reading of [N5501's fix](N5501-an-amendment-passes-to-another-numeric-id.md), by a model, which left it as a limit.

**How it showed.** An agent put sku 17 in the place of a customer's sku 4, and an operator amended that to 18. After the revocation the order had sku 18, and nobody was asked.

**Cause.** An item counted as the same if it differed only in numbers that the amendment replaces. That was meant for prices, and an id looks just like one.

**Fix.** The exception is gone. An item is the same only if each of its values is as its author saw it, or as the amendment sets it. The oracle checks that by itself.

**Cost.** An amended price in a list is asked about if a repair then gives that line a third price. It is not if the repair arrives at the amended price, or if the amendment was given in the plan.

**Tests.** `AmendedLinesTest.anAmendedNumericIdDoesNotPassToAnotherItem`, which was an expected failure. Six cases of `ChangesTest` expected the exception, and now expect a question.
