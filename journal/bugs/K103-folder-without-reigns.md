# K103: A folder from before 0.4.0 passed for any history

- **Found by.** A model's reading of the journal and the manual.
- **Cause.** Histories are compared by their reigns, and it has none.
- **Fix.** At its first start it notes its last term as unrecorded. A history with a reign in that term or an earlier one contradicts it, so it is `forked`.
- **What failed.** The first version took any folder without the file `original` for such a one, and shut out a sound follower that had only a snapshot. It now goes by the file `serials`, which came with the reigns.
- **Limit.** Two histories that both began before 0.4.0 are not told apart, if the folder's last term is below the group's first reign. Neither has recorded anything of those terms. The folder is then overwritten by a snapshot, unless the leader still has its log from before the upgrade.
- **Test.** `UnseenRollbacksTest.aFolderFromBeforeReignsDoesNotPassForOneOfALaterFounding`.
