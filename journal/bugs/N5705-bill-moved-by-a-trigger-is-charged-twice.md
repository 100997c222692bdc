# A bill was charged twice if one trigger moved it and another archived it

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** A trigger moved a bill between two partitions that send. A delete trigger kept a copy in a partition that does not. The customer paid twice, unasked, as in 0.7.0.
- **Cause:** What was left of N5309. The adapter told only a statement's changes from a trigger's, so it took the copy's insert for the move's second half.
- **Fix:** The trigger records its depth. A move's halves are next to each other at theirs.
- **Tried first:** Pairing the halves as the entries are read. A trigger can update the moved row before its insert is captured, and that update was then sent. So `NetInserts` pairs them, and hands the doubt on from tuple to tuple. Other new rows of that partition are no longer held back with it.
- **Tests:** `SendsTest.aBillThatOneTriggerMovesAndAnotherArchivesIsNotSentAgain` and `aBillThatMovesIsNotSentAgain_whateverElseIsDoneToIt`.
