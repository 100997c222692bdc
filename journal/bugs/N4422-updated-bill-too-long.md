# A new bill with a long memo was refused once it had been updated

- **Found by:** An outside check of rules, by a model.
- **How it showed:** `+unsent`, for a memo of 6,000 characters.
- **Cause:** The update's image had a digest in the memo's place.
- **Fix:** `unpick.abridge` keeps a sent column whole, up to the length that can be sent.
- **Test:** `SendsTest.aLongValueIsSentThoughItsRowWasUpdated`.
