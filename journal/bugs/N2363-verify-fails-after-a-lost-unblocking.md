# N2363: verify failed a right repair after a lost unblocking

- **Found by** a reading for K166, by a model.
- **How it showed:** In a test, a resume lost an `unblock`, the agent wrote, and the report said FAILS.
- **Cause:** An unblocking revises no action, so nothing showed that a lost order mattered.
- **Fix:** After such a resume, each revocation is replayed only as far as the revocation log still has it (`LostPardons`).
- **Test:** `RepairVerifierTest.workAfterALostUnblockingMakesNoRepairWrong`, seen to fail.
