# N2101: a restore forgot answers about outside effects, and removed webhooks

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A card that was paid by hand after the cut, and answered with `happened`, left at the release. Nothing listed that answer, or the removal of a webhook.
- **Cause:** Only the orders of repairs were read, and not the audit trail.
- **Fix:** Both are listed, with their principals and actions. If any answer was lost, no effect that was open at the cut is repeated on the strength of its key.
- **Test:** `RestoredOrdersTest.whatAPersonHasPaidByHandSinceTheCutDoesNotLeaveAtTheRelease` in the test kit, and `LostOrdersTest`. The first fails with the fix taken out: the card leaves. The second was not run without the listing.
- **Cost:** One lost answer makes a decision of every open effect, since the trail may name only a group.
