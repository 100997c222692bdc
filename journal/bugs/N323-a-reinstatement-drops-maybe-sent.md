# A reinstatement dropped the question whether a void had left

**Found by** an outside check of the fixes, by a model.

**How it showed.** A payment was `maybe-sent` after a resume, and its void had in fact left. The agent was reinstated, the question went, and the customer stayed refunded.

**Cause.** The question was a note on an entry with no operation, and such an entry is settled once it holds what is wanted.

**Fix.** When a repair changes such an entry again, its step becomes an operation in doubt, which only a person's word ends.

**Test.** `LostRepairTest.aReinstatementLeavesThatQuestionOpen`.
