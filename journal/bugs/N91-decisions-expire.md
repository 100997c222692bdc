# Who decided about an effect was deleted with the effect

**Found by** an outside check of a cluster that ages, by a model.

**How it showed.** Ten minutes after a late `leave`, neither the audit export nor the audit trail had it.

**Cause.** The word was kept only in the outbox's entry.

**Fix.** An entry that a person has answered is copied to a shelf that never expires, in the same batch, and its repair's listing goes on showing it. The order also goes to the audit trail, which covers effects of no repair.

**Test.** `PeoplesWordsTest.anEffectThatAPersonAnsweredStaysListedWhenItsActionExpires` and `PostingsTest.whoAnsweredARefusedOneIsInTheAuditTrail`.

**Cost.** Such an order now needs the coordinator to be acknowledged. Words from before the upgrade are copied by one pass over the outbox, which holds expiry until it has ended
(`EarlierEffectsTest.whoAnsweredAnEffectStaysListedWhenItsActionExpires`).
