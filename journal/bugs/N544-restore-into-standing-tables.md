# A restore into standing tables brought back rows that a repair had removed

**Found** by trying a lead from an outside check, by a model: eleven forms of `pg_restore` under a running mirror.

**How it showed.** All with `--clean` were right. `-n` or `-a` without it load a table if none of the dump's keys is in it, as after a repair has emptied it. The mirror said that it was current.

**Cause.** No table was replaced and the cursor stood, so nothing had changed that the mirror looks at.

**Fix.** Each table has a trigger for inserts and truncations by any other session, which clears the cursor (`Intrusions`). A restored table gets none from the mirror until its next start, or the dump's own would clash with it.
A constraint against other sessions was dropped: it would also refuse updates of a user's own columns.

**Test.** `MirrorRestoreTest.oldRowsThatAreLoadedIntoAStandingTableGoAgain`.
