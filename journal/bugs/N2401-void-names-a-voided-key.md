# N2401: A void can name a booking that lost repairs had already replaced

- **Found by.** `RandomLossesTest`, in one story of 200.
- **How it showed.** One lost repair voided a hold, and another made the same hold again. The provider's books looked right, and the loss was closed. A later repair voided the first key, so two holds stood.
- **Cause.** The two repairs come to no change, so nothing asks about the effect, and its new key is lost.
- **Why it is open.** If the coordinator has lost those repairs too, every store is as if they had never been ordered. Only asking before each void of every earlier effect would be safe, and closing a loss is promised to end that.
  Where the coordinator or the backup has them, the `history-lost` question lists the effect, and its key could be marked as unknown. That was not tried.
- **Test.** `RandomLossesTest.aHoldThatLostRepairsHadVoidedAndMadeAgainCanStillBeVoided`, expected to fail.
