# `happened` can record a lost send under another key than it had

**Found by** reading the fix of [N445](N445-resume-resends-what-was-due.md).

**How it shows.** Two lost repairs voided a booking and booked it again, and the booking in between was never sent. Every question is answered truthfully. A later void names a key that the receiver has never seen.

**Cause.** A lost step's key is worked out again from its number, which counts every step before it, also those that were begun and dropped. The record of those is lost.

**Not fixed.** Giving a number back after `lost` would mend this history, and break the one in which the step in between was begun and not sent. Both look the same, and get the same answers. Only the person could tell, by giving the receiver's key with `happened`, which was not built.

**Test.** `ResumedOutboxTest.aRebookingIsVoidedUnderItsKeyThoughTheLostRepairsHadSkippedAStep`, which is expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
