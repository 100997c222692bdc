# N5210: After a restore, look-ups read erased rows

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** A help desk copied her mail into 57 tickets in the first two seconds.
- **Cause.** Only clients waited for the orders, and for the queue of erased keys.
- **Fix.** Look-ups wait for both too.
- **Cost.** A partition that has lost history answers no look-up until it has reached the coordinator.
- **Test.** `ErasedIsHiddenTest.aPartitionThatHasLostAnErasureAnswersNoLookUpUntilItHasItAgain`.
