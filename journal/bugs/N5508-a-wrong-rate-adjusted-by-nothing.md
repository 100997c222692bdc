# A wrong unit price was adjusted by 0 units

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** Five units had been charged at 900 for 100. The repair sent one adjustment of 0 units, and ended as `compensated`.

**Cause.** The fix of [N5011](N5011-an-adjustment-to-another-payee.md) took one changed number that changes the `worth` for the amount. A rate is such a number too, and the kind's difference only passes it on.

**Fix.** That shortcut is gone. Every adjustment now meets the same test.

**Test.** `AdjustmentsTest.aWrongRateThatTheDifferenceOnlyPassesOnIsReversed`.
