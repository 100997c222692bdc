# A revoked operator could force a resume

- **Found by.** An outside check of the known issues, by a model.
- **How it showed.** With no leader anywhere, any token from the last five minutes was enough.
- **Cause.** Only leaders were asked who is revoked.
- **Fix.** Without the coordinator, every reachable replica is asked, and the latest copy counts. A replica that was killed has the revocation only in its log, so that is laid over its store (`RevocationCopy`).
- **Test.** `RevokedOperatorTest.aLoneSurvivorRefusesWhomItKnowsAsRevoked_andAnOrderOutlivesItsRestart`.
- **Costs and what failed.** Asking for a token that is newer than the halt was dropped: it trusts the clock of whoever made the token. Each such order reads the logs since their snapshots.
