# N2107: Some stale saves passed unasked

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Only the values of undone updates were noted. No repair visits a later plain add, so its sums were unknown.
- **Fix.** `WrongValues` notes each sum with the entry that last set its cell, and the span of entries in which an undone write spoiled that cell. It notes undone inserts too. All of this expires with the history, and the upgrade converts what 0.5.0 kept.
- **Test.** `StaleSavesTest`, `ReplacedRowsTest`.
- **Cost and limits.** One more stored entry for each add, which was not measured. A range of wrong sums would need none, but would ask about most values of a busy balance.
