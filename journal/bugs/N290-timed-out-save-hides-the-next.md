# After a caller's timeout, a session's next save was acknowledged and not saved

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** The session returned the very stage that did its books. A caller that ended it, as `orTimeout` does, made the JDK skip them. Python skipped its own on any
exception but a refusal. And a save that had no answer yet did not count at all.

**Fix.** The caller gets a copy of the stage. A save that is under way counts as one that may have happened, and so does one that Python's caller interrupts.

**Tests.** `SessionTest.aSaveThatItsCallerGaveUpOnCounts_beforeItsAnswerAndAfter`, and Python's `test_a_save_puts_back_what_an_interrupted_save_changed`.

**Limit.** Two saves that are under way at once can land in either order.
