# N2100: a second restore blocked a reinstated agent

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** The first restore went to between a revocation and its reinstatement. The second, to after both, blocked the agent and advised a revocation that undid its sound work.
- **Cause:** Each incarnation was compared with the cut alone, so what it had only inherited passed for a later order. The block came with the fix of K201.
- **Fix:** An incarnation has no say about a principal if the cut, or another incarnation, has all its states of that principal and more (`OrdersAfterCut`). A block whose plan was discarded is restored, and no longer offered as a revocation.
- **Test:** `LostOrdersTest.whatAnAbandonedRestoreHadOnlyInheritedIsNoLaterOrder`, on a real node.
