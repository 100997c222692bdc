# N2110: The `history` of one attached field showed an absent row's number as 0

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The field's filter dropped the change of the row's existence.
- **Fix.** That is read from the row's first page, whatever is asked for.
- **Test.** `StatusTest.anAbsentRowHasNoNumber`.
