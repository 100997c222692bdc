# A copy from the wrong parent was called explained

- **Found by:** An outside check of rules, by a model.
- **How it showed:** An agent changed a line from tea to ham, and checkout copied ham's price. After the usual `keep` the line was tea at 700.
- **Cause:** A derivation whose parent has never changed is left out, though its foreign key can be repaired.
- **Fix:** The action names the columns that it copied, with their foreign keys. One that was written under a wrong key is `+unexplained`. Keeping each such derivation as unknown was rejected: every order with one untouched item would have lost its group.
- **Test:** `ExplainedTest.aCopyFromAWrongParentThatHasNeverChangedIsUnexplained`, and `aCopyFromTheRightOneIsNoObstacle` for the other side.
