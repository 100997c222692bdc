# Reading again did not mend a session after a stale receipt

Found by an outside check of the fixes, by a model. A program that obeyed the refusal's "Read again" was refused for ever.

**Cause.** N128's fix kept the stale read beside the new one.

**Fix.** A session notes the receipts of a write that is refused as `stale-receipt`. From its next read on, it drops those that have been read again. A write that is merely repeated is refused again.

**Test.** The end of `ClientTest.aSessionStillCitesAValueThatItHasReadAgain`, and Python's `test_reading_again_after_a_stale_receipt_mends_a_session`.

**What stays.** A session or command line that read a value before its repair and again after it is refused once. It cannot know which of the two values the write rests on, and accepting it would be N128.
