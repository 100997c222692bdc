# N4506: A repair's postings keep a gateway's writes waiting

- **Found by** an outside check of limits, by a model. Batches with two principals waited 5 to 25 s.
- **Cause.** Postings, queries and batches of mixed principals shared one turn of `FairQueue`.
- **Fix.** Postings have a turn of their own.
- **Test.** `FairQueueTest.theyDoNotWaitBehindPostings`.
