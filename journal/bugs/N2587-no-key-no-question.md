# N2587: In a table with no key, a stale save or a fix by hand is not asked about

- **Found by** an outside check of attached databases, by a model. A save brought back an undone value. And a row that a clerk had entered again was there twice once its delete was undone. Nobody was asked.
- **Cause.** Such a row goes by all of its values, so the saved row is another than the undone one. And an insert reads no count, since equal rows are allowed.
- **Fix.** Only inserts are undone in such a table, and the rest is refused. See [the rule](../doubts-in-attached-databases.md#tables-with-no-key).
- **Test.** `CopiesTest.allElseIsRefused_andIsPutRightByHand`.
- **Also.** The same check saw a delete undone in a partition that had since been detached. That is now [asked about](../upkeep-of-attached-databases.md).
