# N2684: Old copies in a table with no key raise needless decisions

- **Found by** an outside check of attached databases, by a model. Of 101 equal rows, one was wrong. Ten updates of one row each raised ten decisions. In one run of another case (four old copies, one deleted and revoked, three deleted, then a reinstatement), there were three decisions, where an earlier build raised one.
- **Cause.** Probably `Traces` does not count copies from before the installation; see `seeingAtLeast`.
- **Fix.** Copies are no longer counted. The undo is refused, once. See [the rule](../doubts-in-attached-databases.md#tables-with-no-key).
- **Test.** `CopiesTest.oneWrongCopyAmongOldOnesRaisesOneDecision`.
