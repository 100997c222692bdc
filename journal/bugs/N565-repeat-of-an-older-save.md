# Repeating an older save's key hid a later save

**Found** as a lead, by reading, by an outside check of the clients and connectors, by a model.

**Cause.** A save's outcome was unknown, a newer one was saved, and the first was repeated under its key. The session took that answer for the row's last change, so a save of the same values then wrote nothing.

**Fix.** Such an answer leaves both rows possible, and the next save writes what differs from either.

**Tests.** `RowCopyTest`, and Python's `test_repeating_a_save_after_a_newer_one_hides_no_later_save`.
