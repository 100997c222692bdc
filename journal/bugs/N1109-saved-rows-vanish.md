# N1109: Saved rows vanish in an outage

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A held action after the order held no earlier change of its cells.

**Fix.** `DraftParts` now holds those too.

**Test.** `HeldValuesTest.aRowThatIsSavedAfterTheOrderStaysThroughAnOutage`.
