# N6603: A restore forgot a revocation that a resumed coordinator had saved

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** A resumed coordinator waited for two partitions, and saved a revocation. The cluster was then restored to an earlier time. The agent was served again, and `restore status` did not name it.

**Cause.** Such an order is kept apart from the books, and a restore read only those.

**Fix.** It reads the saved orders too. A restore to a time of the rebuilding also goes on with that, where it had given the pages up.

**Test.** Both tests of `RestoreWhileRebuildingTest` failed before.
