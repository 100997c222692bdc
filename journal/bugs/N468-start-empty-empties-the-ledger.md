# Starting a sender empty removes all its postings from the ledger

**Found by** an outside check of the fixes, by a model.

**How it showed.** After `replica resume --start-empty` of a shop, the ledger lost all twenty of its sales.

**Cause and fix.** The fix of [N442](N442-resumed-sender-leaves-postings.md) brought the mistake of [N451](N451-start-empty-refunds-everybody.md) to postings. That one's fix and test cover both.
