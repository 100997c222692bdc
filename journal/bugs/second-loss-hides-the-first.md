# A second loss paid twice

- **Found by** reading the manual's steps after a loss for a cluster that has two.
- **How it showed.** A restore lost a repair that had charged a card, and `history-lost` was closed. A later loss listed only its own time. The provider had got nothing in that time, so the clerk said `--others unchanged`. The next repair charged the card again: 2,600 for 1,300.
- **Cause.** A statement counts for every effect of its kind, in every partition and for all of their losses. The question showed only the times since it was last closed.
- **Fix.** In each redo, every partition lists its earlier losses whose history is retained.
- **Option dropped.** Letting `unchanged` count only for the last loss would leave no way to answer for older effects in bulk, and a statement can be lost itself.
- **Test.** `RandomLossesTest.aSecondLossAsksAboutTheTimeOfTheFirstToo`. Its clerk goes by the listed times alone.

## A refused charge, sent again in two histories

- **Found by** the record check, on seed 884289, which had three resumes.
- **How it showed.** A provider refused a live charge, and an operator answered `send`. A resume lost that answer and the payment. The same question came back, and the second `send` paid again.
- **Cause.** Such a retry counts as a possible repeat, and so goes to a receiver that deduplicates. But once a partition had had any loss, it gave each later retry a key that no other history has. So the repeat was safe only after a first loss.
- **Fix.** Only a repair's steps get such keys, since only those wait for a word about what the receiver holds.
- **Test.** `ResumedOutboxTest.aRefusedChargeIsSentAgainUnderTheKeyOfALostRetry_alsoAfterAnEarlierLoss`.
