# Erasing one customer made a reinstatement lose another

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** An agent moved Ann from 1 to 4 and entered Bob as 1, and a clerk moved him to 3. After the agent's revocation, Bob's erasure and a reinstatement, Ann was gone.
- **Cause:** The [search](../erasing-in-a-database.md) began a stay only at an insert that stands. His was undone, so his stay at 1 reached back over hers.
- **Fix:** If a delete that stands ends a stay, and no undo has written the key since an undone insert, that insert begins the stay.
- **Tried first:** The same for stays that an undone delete ends. That lost a row which was alive under its former key, in 2 of the 30 stories of `RandomErasuresTest`.
- **Test:** `ErasureReachTest.aRowThatHadHerKeyBeforeHerUndoneInsertIsReinstated`.
- **The rest:** A stay that an undone delete ended still reached back over other rows. It now begins at an undone insert. If that insert was a move, the stay is dropped, and the former key tells whose the row is. The check's random histories by column had three losses in 293, and now have none in 886. `ErasureReachTest.soIsOneThatTookHerKeyAfterHerUndoneDelete`.
- **What it costs:** An undo can leave a row under two keys, with a decision. If only the later key is erased, a reinstatement now leaves the other copy, which it used to remove. Erasing by key, 21 of 243 random histories differ from their twins, where 19 did, and those are the two more. Following only moves that stand in `Search.follow` may mend it, and is untested.
