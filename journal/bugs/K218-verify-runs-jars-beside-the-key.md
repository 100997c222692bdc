# K218: verify ran the audited party's code beside the signing key

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** A handler ran in the process that had the key.
- **Cause:** One process fetched, replayed and signed.
- **Fix:** That process now loads none of the jars. A child replays, with an empty environment, and Landlock leaves it the JDK, Unpick and its own folder. Without Landlock, `--from` is refused unless the auditor says `--unconfined`.
- **Test:** `VerifyCommandTest.theClustersCodeDoesNotRunBesideTheSigningKey` and `ConfinedJvmTest`.
- **Why no more is possible:** The jars can still sway the verdict. They define what a right replay is, and whoever can write them can write the history too.
