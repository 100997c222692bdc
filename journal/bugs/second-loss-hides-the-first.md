# A true answer about a second loss paid twice

- **Found by** reading the manual's steps after a loss for a cluster that has two.
- **How it showed.** A restore lost a repair that had charged a card, and `history-lost` was closed. A later loss listed only its own time. The provider had got nothing in that time, so the clerk said `--others unchanged`. The next repair charged the card again: 2,600 for 1,300.
- **Cause.** A statement counts for every effect of its kind, in every partition and for all of their losses. The question showed only the times since it was last closed.
- **Fix.** In each redo, every partition lists its earlier losses whose history is retained.
- **Option dropped.** Letting `unchanged` count only for the last loss would leave no way to answer for older effects in bulk, and a statement can be lost itself.
- **Test.** `RandomLossesTest.aSecondLossAsksAboutTheTimeOfTheFirstToo`. Its clerk goes by the listed times alone.
