# N2288: `keep` loses an assignment of the same value, if its query had several updates

- **Found by** an outside check of attached databases, by a model. An agent set a flag, and a clerk set it again, in one query string with another update. After the revocation and `keep`, it was unset. Release 0.5.0 does that too.
- **Cause.** Only its SQL shows that an update assigned a column which did not change, and SQL counts only if it has just one statement that can change rows.
- **Tried.** Only a trigger for each column tells exactly what an update assigned. With one, PostgreSQL refused to drop that column or change its type, so migrations would break. Sent one by one, the same updates are kept. The write awaits a decision, and `{"as": "rows"}` keeps its value.
- **Fix.** Such a write has no `keep`, and a person says what was meant. See [the rule](../doubts-in-attached-databases.md#sql-that-is-not-understood).
- **Test.** `ValuesTest.aWrongValueThatMayHaveBeenAssignedIsNotKeptWithoutSayingWhatWasMeant`.
