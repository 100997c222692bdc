# A posting that is given again has another answer, and its sender keeps the first

**Found by** an outside check of the fixes, by a model.

**How it showed.** A ledger that numbers invoices was resumed. New postings took the lost numbers, and the lost postings got others. The sender had five pairs of invoices with one number, and nobody was asked.

**Cause.** The fix of [N441](N441-resumed-ledger-loses-postings.md) asked only about a posting that was now refused.

**Fix.** The sender's copy has the hash of the answer, and a person is asked if the new one differs. To run lost postings before all new work would keep more answers, but the ledger would then wait for every sender after each resume.

**Test.** `LostWorkTest.soIsOneThatNowHasAnotherAnswer`.
