# The upgrade from 0.3.0 converted every decision in one batch

- **Found by.** A model, by reading.
- **How it showed.** It was not seen to fail. The batch, and a map beside it, grew with the number of decisions, and each new leader would have tried again.
- **Cause.** The conversion had no cursor.
- **Fix.** It ends a batch after 10,000 rulings, at a repair's end, and compares with what the index already has.
- **Test.** `PublishedVerdictsTest.manyAreConvertedInBoundedBatches`.
