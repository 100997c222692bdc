# A deleted row came back without a later backfill

- **Found by:** It was a known issue of 0.7.0.
- **How it showed:** A column was added and filled after an agent's delete. The undo brought the row back with null there, and nobody was asked.
- **Cause:** The undo gave the row what the column had first given the others.
- **Fix:** Unpick cannot run the backfill again, and nothing tells one from other updates. So a row that lacks a column which any update has since changed is refused with that reason, and `send` brings it back. A reinstated insert is treated alike.
- **Cost:** Such a batch of undos reads the journal once more, from its first transaction on.
- **Test:** `MigrationsTest.aRowThatHasMissedABackfillComesBackWithIt_orIsAskedAbout`.
