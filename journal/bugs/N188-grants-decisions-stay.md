# Revoking a grant left the decisions given under it

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A leaked grant's `replace` survived.
- **Cause:** An order recorded only its author's name.
- **Fix:** Decisions and amendments record their grants too. Those of earlier releases have none on record.
- **Test:** `RevokedDecidersTest.alsoUnderAGrant`.
- **Still open for those** (`RevokedDecidersTest.alsoUnderAGrantThatIsNotOnRecord`). A delegate may answer for any request made under its name, with any of its grants, and grants are not listed. So a decision under the leaked grant and one under a sound grant have the same record. Three ways were thought through, with no code:
  - Take back every earlier decision of every delegate. That reverses sound ones, with their outside effects.
  - Learn the grant's holder from its requests, and take back that name's. It has the same fault on a smaller scale, and misses a grant that only decided.
  - Ask, while the decision stands. That would be right. It needs a new choice, "take the decision back", and a question on an action that is undone or has been kept, where a revision has room for one. There was no time for it.

**Closed by 0.5.0.** Revoking such a grant lists those orders in a question (dff3e5ac), and that test has gone.
