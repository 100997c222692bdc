# A take-over or a restore wrote a revoked price back into repaired rows

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** Two incidents had been repaired. A new cluster got both revocations again, and rewrote a line, its total and its bill to the second agent's price.
- **Cause:** The first, lost undo made a row stray while the journal was read again, so no rule counted in it, for good. The transaction's other line did count, and its step replaced all that the first cluster had worked out.
- **Fix:** For work that is read again, a derivation records the source cells in which Unpick differed from the database. It counts in any replay in which none of them still has that value. Rows that are stray for another reason, and new work, are treated as before.
- **Not chosen:** Merging the two clusters' values in the adapter leaves the total and the invoice wrong. Telling from the revocations in force whether an undo is lost helps only if they are given before the adapter starts.
- **While only some have been given again,** the new values can rest on work that the database has undone. A ruling now records when it was made, so the adapter knows the lost history's. It refuses to replace their values while an earlier lost undo has not been repeated. The next revocation takes that question away. Calls' amendments are not held with it, but their outside effects already await decisions.
- **Test:** `LostUndosTest`.
