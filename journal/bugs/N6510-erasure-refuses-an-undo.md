# An erasure made an agent's bulk delete impossible to undo

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** Under `ON DELETE SET NULL`, the undo was refused, and nobody came back.
- **Cause:** Her delete was stripped, but not the update of her order, whose undo pointed at her.
- **Fix:** The erasure [assigns such a column again](../erasing-in-a-database.md#rows-that-were-taken-from-her), so the undo leaves it and a person is asked.
- **What it leaves:** That row's history still has her key, as any copy under another key does.
- **Test:** `ErasureReachTest.aRowThatWasTakenFromHerStaysAway_andIsAskedAbout`.
