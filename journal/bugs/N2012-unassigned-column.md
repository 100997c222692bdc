# N2012: A revoked value stood in a column that nobody had assigned

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The fix of N1404 took every column that a statement may have assigned for one that it had.
- **Fix.** An unchanged column stands only if each `SET` list that can have reached the row names it. A list for another name counts only if that is a view of the table. `replace` with `{"as": "rows"}` keeps what lacked proof.
- **Test.** `ValuesTest.anUnchangedColumnCountsAsAssignedOnlyOnProof` and `aValueThatWasAssignedWithoutProofCanBeKept`. Two rows of `IntentTest` had demanded the guess, and now demand none.
- **Cost and limits.** Without proof, `keep` does not bring such a value back. A view's column is taken for the table's of the same name.
