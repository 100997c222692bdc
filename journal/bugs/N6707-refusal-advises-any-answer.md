# A refused erasure gave advice that `keep` did not meet

- **Found by:** An outside check of the fixes of erasure, by a model.
- **How it showed:** It said "answer its decision", and was refused in the same words after a `keep`.
- **Cause:** A `keep` leaves the rows in doubt as they are.
- **Fix:** The advice names `undo`, beside the two remedies that need no decision. Only the words changed, and there is no test.
