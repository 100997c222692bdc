# N2401: A void can name a booking that lost repairs had already replaced

- **Found by.** `RandomLossesTest`, in one story of 200.
- **How it showed.** One lost repair voided a hold, and another made the same hold again. The provider's books looked right, and the loss was closed. A later repair voided the first key, so two holds stood.
- **Cause.** The two repairs come to no change, so nothing asks about the effect, and its new key is lost.
- **Fix,** where the coordinator or the backup has those repairs. Before a `history-lost` question closes, each partition is sent the take-backs that the open ones list, and marks those keys as presumed. A void then asks for the key (`ClosingLosses`, `LostKeys`).
  The node that takes the order does this, since a directive would have needed paging and acknowledgements. The stored notes are only text, so it parses them.
- **Cost.** Closing needs those partitions. A listed step that had not left costs a needless question. Losses that were closed before this fix are not marked.
- **Why the rest is open.** If the coordinator has lost those repairs too, every store is as if they had never been ordered. Only asking before each void of every earlier effect would be safe, and closing a loss is promised to end that.
- **Tests.** `RandomLossesTest.aPersonGivesTheKeyOfAHoldThatKnownRepairsHadVoidedAndMadeAgain`, seen to fail after a resume and after a restore. For the rest, `aHoldThatLostRepairsHadVoidedAndMadeAgainCanStillBeVoided`, expected to fail.
- **Status.** Fixed in 0.7.0: [ask what the receiver holds](../ask-what-the-receiver-holds.md). Its tests now run after a resume and a restore, with the loss open and closed, and check the balances.
