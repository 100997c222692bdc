# K103: A folder from before 0.4.0 passed for any history

- **Found by.** A model's reading of the journal and the manual.
- **Cause.** Histories are compared by their reigns, and it has none.
- **Fix.** At its first start it notes its last term as unrecorded. A history with a reign in that term or an earlier one contradicts it, so it is `forked`.
- **What failed.** The first version took any folder without the file `original` for such a one, and shut out a sound follower that had only a snapshot. It now goes by the file `serials`, which came with the reigns.
- **Two histories from before 0.4.0** were still not told apart, and the folder was overwritten or its log continued. Only their entries differ. So at its first start a folder also notes digests of its last 128 entries. While it has no reign, it fits another only if one of them has the other's last. Otherwise it is `forked`, and stops alone, since a sound replica that lagged further looks the same.
- **Not taken.** Asking about every folder without a reign would stop the third node of most upgrades from 0.3.0. Comparing first records misses copies that parted later.
- **What failed.** At first only entries with data counted. The log of an idle group may have none after its snapshots, and all its replicas would have forked. Their positions now count too, so two such logs that ended at the very same term and index passed for one. Those positions now carry a digest of the snapshot's values (`norIfBothAreIdleAndEndAtTheSamePosition`, which fails without it). A folder that 0.4.0 to 0.7.0 has already started has none.
- **What no rule can tell.** A folder whose log only goes on past the others' end looks like a leader's uncommitted tail, as in [any rollback that nobody saw](../../docs/known-issues.md#limits-that-no-design-removes).
- **Test.** `UnseenRollbacksTest.aFolderFromBeforeReignsDoesNotPassForOneOfALaterFounding`, `norForAnotherFromBeforeReigns_whichServesOn` and `oneFromBeforeReignsThatOnlyLagsCatchesUp`.
