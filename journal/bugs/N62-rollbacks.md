# After a rollback, listings failed, the feed stopped, and edits were not replayed

**Found by** an outside check of the operator's tools, and one of leads, by a model.

**How it showed.** Whatever named a table or a field of the release that was rolled back failed with "Finish the deployment".

**Cause.** Names and edits came from the loaded jar alone.

**Fix.** Listings and replayed edits fall back on the releases that have been active. The feed leaves out what the active release lacks, as a read does, and notes that in its cursor, so the next release starts a fresh copy. Exports of rows and `independent` follow the active release.

**Test.** `RollbackTest`.
