# After a restore, receipts from the forgotten history passed unchecked

**Found by** an outside check of the operator's procedures, by a model.

**How it showed.** A write that cited a price which only the forgotten history had was saved. So was one that cited a value which a new repair had undone.

**Cause.** A receipt skipped the check with its source if its epoch was the latest, and its table had ever been checked. A restore issues epochs again, and the
note of that first check was stored.

**Fix.** That note (`Coverage.since`) now holds only for the two leaders that agreed on it. Every receipt from before a restore or a resume is older than it,
and is compared with the source's own history. Telling a restore from an ordinary restart would have been cheaper, but a node cannot tell.

**Test.** `ForgottenReceiptTest`.

**Cost.** After either partition's leader has changed, receipts from before the next check take a round trip, and get `unavailable` while their source is down.
