# K120: after `replica choose`, an order of the losing side stands

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** On real nodes, its reinstatement let a revoked agent in.
- **Cause:** To the winning coordinator, what the partitions have from the loser looks like its own lost history, whose reinstatements must stand.
- **Open:** No fix was tried. Orders would have to carry the lineage of their coordinator, and what they had published be taken back.
- **Test:** `ChosenOrdersTest.anOrderOfTheLosingSideUnblocksNobody`, expected to fail.
