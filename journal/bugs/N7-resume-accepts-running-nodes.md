# A resume accepted nodes that were up

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** Two nodes with full disks were named as gone. The group split when they recovered.
- **Cause.** Only a running replica counted as an answer.
- **Fix.** A named node that answers for its replica in any state refuses the order.
- **Test.** `LostCopiesTest.theOnlyCopyStaysAlthoughItIsDamaged_andNoResumePassesItOver`.
