# A taken-back run comes back if its take-back found nothing to change

**Open.**

- **Found by:** The simulator, in one of about 4,800 seeds (9101034).
- **How it shows:** A repair lets an action insert a row. The action is put in doubt, and the row comes to exist anyway. The repair is taken back. When a later one removes the row, the action inserts it again, under its open question.
- **Cause:** A run is made void by the take-back's revision. `Judge.weigh` drops that revision if its results are those that are published, and an insert into a row that is there has none.
- **Tried:** Nothing, for lack of time. The revision should be kept whenever the last run's own results differ.
- **Test:** `HiddenInsertTest`, which is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
