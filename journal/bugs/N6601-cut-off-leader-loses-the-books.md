# N6601: A resume from a cut-off leader got none of the books back

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** The coordinator's leader was cut off, and took one order. The other two replicas confirmed an amendment and a plan, and were destroyed. After the resume both were lost, though the partitions had every page.

**Cause.** The resume committed the stray batch, and no page followed that.

**Fix.** [Each page has an undo](../pages.md#a-cut-off-leader) until it is committed. A page is taken back if the partitions have another in its place.

**Test.** `PagesTest.whatAReplacedLeaderHadDoneAloneIsTakenBack_andItsSuccessorsOrdersReturn` and `ResumeIsAFailoverTest.alsoFromAReplacedLeaderThatHadTakenOrdersAlone`. Both fail without it.
