# A leader that woke from a pause finished mails that had been left

**Found by** an outside check of the fixes, by a model.

**Cause.** It still believed that it led.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `LeadCheckTest`.
