# N4310: An agent's read outlived the erasure of its row

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** At `gone`, three groups' files had the receipt with all her fields.
- **Cause.** Tasks expired only when new ones began, and a task that went on reading never dropped a read.
- **Fix.** Each group passes over its tasks every hour. A read that is twice as old as a receipt may be becomes a gap, which refuses a write just as the read would have.
- **Test.** `ErasedIsHiddenTest.anAgentsReadOfHerRowGoes_whetherItsTaskRestsOrGoesOnReading`.
