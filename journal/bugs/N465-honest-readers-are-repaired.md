# A redo repairs honest readers back to an old value

**Found by** an outside check of the fixes, by a model.

**How it showed.** A call raised a fee from 5 to 7, and five sales looked it up. The fee's partition was resumed, and fetched the call again. The redo replayed the sales at 5, and reversed their postings.

**Cause.** The first fix of [N443](N443-look-ups-of-a-lost-write.md) repaired every reader of a lost write. A call that is fetched again runs after its readers, and a lost request may have been sound too.

**Fix.** Such a reader keeps its results, and a person is asked (`read-lost`). The check has a redo of its own, with no rulings, since a reader cannot tell a loss from a repair.

**What is left.** If a lost repair had changed the same row, the first redo's notices reach the reader, and it is replayed unasked. To ask in that redo would also ask about the readers that only the repair changes.

**Test.** `LostWorkTest.whatLookedUpALostWriteIsAskedAbout_andCanRunWithoutIt`, and the one after it. `alsoIfThatRepairHadChangedTheSameRow` is expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
