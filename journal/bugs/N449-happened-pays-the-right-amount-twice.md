# `happened` for `maybe-sent` charged the right amount a second time

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A lost repair had refunded 1000 and charged 5. After the resume, the truthful `happened` settled the refund, and the 5 went out again.

**Cause.** The word ended the question, though it is about one step. The same held when a later repair came first: only the refund was asked about.

**Fix.** The question stays for the send that follows. A step that is said to have happened also gets the key that it had in the lost history, where it used to get one that no receiver knew, so a later void names the right booking.

**Tests.** `ResumedOutboxTest.happenedForTheVoidOfALostRepairSendsNoRebooking` and the one after it.
