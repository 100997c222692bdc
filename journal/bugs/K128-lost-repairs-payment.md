# K128: a payment or void that only a lost repair had sent is named by no decision

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** After a restore to before a revocation, its void stood, and no decision named it.
- **Cause:** Only the lost part of the outbox knew of it.
- **Why no more is possible:** If every group loses the repair, all stores are as if it had never been ordered. Naming its steps would mean asking about every retained effect.
- **Open:** That does not cover a restore to an earlier time, whose backup has the later outbox. Reading that was not tried.
- **Test:** `RestoredOrdersTest.aVoidThatOnlyALostRepairHadSentIsAskedAbout`, expected to fail.
