# N2224: A late copy of a release freed a later repair's charge

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** The copy had waited in a paused node. The charge left with its decision open.
- **Cause.** Outboxes did not know a release by its key.
- **Fix.** They do.
- **Test.** `CorrectOnceTest.aLateCopyOfAReleaseFreesNoLaterChange`.
