# A fix by hand counted twice after an amendment, or after it came back

- **Found by:** A review of the code and an outside check of the rulings, by models.
- **How it showed:** The stock ended at 130 for 100, and nobody was asked.
- **Cause:** Any new input exempted it. And only the latest revision was looked at for an earlier question, which a cancelled one does not have.
- **Fix:** Only another amount exempts it. The suspicion lasts until a revision makes the same add unasked (`Suspicion`). The oracle had both faults too.
- **Test:** `FixByHandTest.itIsAskedAboutThoughItsNoteWasAmended` and `itIsAskedAboutAgainWhenItComesBack`.
- **Also:** The first fix missed a fix that is already cancelled when its cause is revoked. That now gets a revision that notes the pairing, so the repair lists it as undone once more.
