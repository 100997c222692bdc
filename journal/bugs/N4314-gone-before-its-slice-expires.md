# N4314: An erasure was `gone` before its slice had expired

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** With 365 days of retention, a history file had her record for nine days after `gone`.
- **Cause.** Marks were cleared when the record had expired, but its file stays until its last record has.
- **Fix.** They are cleared only once the store has no file that old (`Store.oldestOnDisk`). See [gone on each store's word](../erasure-gone.md).
- **Test.** `SlicesTest.theOldestRecordOnDiskIsThatOfASliceWhichHasPartlyExpired` for the store's word. The finder's script is the only test of the whole.
