# Erasing one customer made a reinstatement lose another

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** An agent moved Ann from 1 to 4 and entered Bob as 1, and a clerk moved him to 3. After the agent's revocation, Bob's erasure and a reinstatement, Ann was gone.
- **Cause:** The [search](../erasing-in-a-database.md) began a stay only at an insert that stands. His was undone, so his stay at 1 reached back over hers.
- **Fix:** If a delete that stands ends a stay, and no undo has written the key since an undone insert, that insert begins the stay.
- **Tried first:** The same for stays that an undone delete ends. That lost a row which was alive under its former key, in 2 of the 30 stories of `RandomErasuresTest`.
- **Test:** `ErasureReachTest.aRowThatHadHerKeyBeforeHerUndoneInsertIsReinstated`.
