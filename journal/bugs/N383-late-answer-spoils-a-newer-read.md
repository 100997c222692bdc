# The answer to a save spoilt a newer read of its row

**Found by** an outside check of the fixes, by a model. The next save was acknowledged and not saved, or overwrote another's write.

**Cause.** A session put all of a save's fields into every copy that it had when the answer came, also into one that it had read since.

**Fix.** A newer copy takes only the fields that the save changed, and keeps both values possible. A repeat under a key is compared with what the first try was.

**Tests.** `SessionTest.theAnswerToASaveLeavesOtherFieldsOfANewerReadAlone`, and Python's `test_repeating_a_save_leaves_other_fields_of_a_newer_read_alone`.
