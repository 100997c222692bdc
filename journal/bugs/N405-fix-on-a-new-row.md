# A fix by hand counted twice if the revoked add had created the row

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A bot charged a new customer 99 with `upsert().add(...)`, and a clerk refunded 99. After the revocation the account was at -99, and nobody was asked.
- **Cause:** A write that creates its row has no adds, only values. So the bot's was no debt, and the refund's replay, which now created the row, did not count as the same add.
- **Fix:** What a counter starts with in a new row is an add to nothing, for debts and for replays (`Add.withInserts`). It goes by the values, so it holds for all stored history. The oracle had the same gap.
- **Test:** `FixByHandTest.soIsOneOfAnAddThatHadCreatedTheRow`.
- **Cost:** Each cancelled insert with a counter is booked like a cancelled add. Not measured.
