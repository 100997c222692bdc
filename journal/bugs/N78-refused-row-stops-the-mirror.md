# One row or name that PostgreSQL refused stopped the mirror

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** A table named `excluded` failed at once. A text of 4,000 characters in an indexed column failed for good, even after
  its repair.
- **Cause.** The upsert had no alias. A page was written whole or not at all, so the cursor never reached the later change.
- **Fix.** The upsert has an alias. `RefusedRows` halves a page until it finds the rows, and keeps them in a table that commits with the
  cursor. They leave it when they change, or when a retry succeeds. `current_at` stands still meanwhile.
- **Test.** `MirrorTest.aRefusedRowIsNamedAndHoldsUpNoOther_untilItOrTheConstraintIsPutRight` and
  `aRunningMirrorFindsANewServiceAndADroppedTable`.
- **Found in the fix** by an outside check of the fixes, by a model. Deferred constraints were made immediate before the writes, so two rows
  that needed each other never arrived. They are now checked after (`MirrorTest.rowsThatOnlyTogetherMeetADeferredConstraintArrive`).
