# Saving a partial copy cleared the row's other fields

- **Found by:** An outside check of the clients, by a model.
- **How it showed:** A session read the price, then the whole row, and saved its first copy with a new price. The note was cleared, and the stock went from 50 to 0.
- **Cause:** A save is compared with the latest read that covers it, and what it lacks of that read is cleared.
- **Fix:** The cluster refuses a save that would clear a field which another covering read lacks. That holds for every client.
- **Test:** `SaveTest.aSaveThatMayBeOfAPartialCopyClearsNoOtherField`.
- **Not done:** Comparing with the narrowest read would silently ignore a whole copy from which those fields were removed on purpose.
- **Cost:** That caller now has to clear them with `set`.
