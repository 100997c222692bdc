# N1312: a lost amendment outlived its author's revocation unasked

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** The revocation was `done`, with no question, and the amended price stood.
- **Cause:** Only the lost record said who had given the order.
- **Fix:** It cannot be taken back without knowing that, so `LostAuthors` lists the lost repairs in an `unknown-author` question of each revocation that reaches back to them.
- **Test:** `CoordinatorGoesBackTest.aRevocationAsksAboutTheRepairsWhoseAuthorsAreLost`.
- **Cost:** The coordinator knows no roles, so agents' revocations get the question too. Roles are in tokens, and one name may have had both.
- **What no fix removes:** No surviving store names the author, so a revoked operator's amendment and a colleague's leave the same bytes. Only a person can tell them apart.
