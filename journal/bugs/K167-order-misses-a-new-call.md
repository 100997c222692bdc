# K167: An order on a plan misses a new call whose parent moves

Found in a reading of the manual and the journal, by a model. The repair was held, and asked, but the order was not carried out.

**Cause.** A new call's name starts at the last live action that has led to it. A live call that moves is no longer at a live position, so every call below it got another name.

**Fix.** A new call also has its names under each other place that an ancestor has had, in history or in a draft (`Ancestry`). Orders find it by any of them.
A name that starts at the request would need none of this, but live calls do not record their chain, and that can be of any length.

**Cost.** The record of such a call, and the message that makes it, have a new form.

**Test.** `CallOrderTest.anOrderOnAPlanFollowsANewCallWhoseParentMoves`, which was seen to fail in both directions.
