# An order by ids could make a choice that its question does not offer

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** `replace` was taken for `row-missing`. For a group it was refused.

**Cause.** Only a group's id was checked, and `run`.

**Fix.** Each open decision comes with its group, and one check serves both.

**Test.** `PostingsTest.anOrderByIdsTakesOnlyTheChoicesOfTheirQuestions`.
