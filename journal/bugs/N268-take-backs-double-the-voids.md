# Take-backs doubled a list until every node's heap was full

- **Found by:** An outside check of the core, by a model.
- **How it showed:** The 24th take-back that passed over one action killed all three nodes.
- **Cause:** Each revision's list of void repairs took in the earlier lists whole. The fixes of N182 and N184 had brought this in.
- **Fix:** It is a set.
- **Test:** `TakenBackOrdersTest.aRevisionNamesEachVoidRepairOnce`.
- **Without the fix:** The first test passed with the doubling put back, since it only changed amounts, which never passes a run over. It now also undoes the action and gives it again, and fails with lists in place of the sets.
