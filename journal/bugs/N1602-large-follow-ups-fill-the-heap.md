# N1602: Rebooking large labels halted a partition

**Found** by an outside check of size and load, by a model. 1,200 answers of 100,000 characters filled the heaps.

**Cause.** Reports and follow-up repairs were bounded by count alone.

**Fix.** Both are bounded in bytes. A full page is followed up at once, also beside a plan, where it would wait a minute.

**Test.** `BoundedMessagesTest.largeAnswersAreFollowedUpAPageAtATime_alsoBesideAPlan`.

**Cost.** One follow-up repair for each MiB of answers, each of which has open plans drafted again.

At first each page waited for an open plan's turn, of 2 s, and the 1,200 labels took about 270 s. Now nine pages share one such wait. The test holds that too, in simulated time.
