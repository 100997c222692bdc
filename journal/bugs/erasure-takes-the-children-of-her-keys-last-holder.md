# An erasure took the children of the customer whose key she had taken

- **Found by:** An outside check's random histories, run with child rows.
- **How it showed:** In one transaction an agent deleted Bob, with his orders, and moved Ann to his key. After her erasure and the revocation he came back without them, and nobody was asked.
- **Cause:** The [search](../erasing-in-a-database.md) sought her children by that key back to the transaction's start, since an insert may have been held back behind them.
- **Fix:** `Handovers` divides a transaction where a key passes from one row to another, and a child belongs to the holder of its time.
- **Tried first:** Ending the search at her arrival, on the way back. His orders had been taken for hers before that, so their lines were still lost.
- **What it left:** [PostgreSQL's own cascade](erasure-guesses-after-an-undo.md), in 5 of 597 histories.
- **Test:** `ErasureReachTest.theChildrenOfOneWhoseKeySheTookInTheSameTransactionComeBack`.
