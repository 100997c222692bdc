# `repair apply` approved what a colleague had added to the plan since it was shown

**Found** while the console got the same fix ([N85](N85-console-says-untrue-things.md)), and left open then, since the command that shows a plan is not the one that applies it.

**Fix.** Each command that shows a plan notes its count of orders, for that principal, beside the reads. `repair apply` sends that as `ordersSeen`, counting the principal's own later orders as seen.
An option for the count was the other way, but the plain command would have stayed unsafe.

**Test.** `CommandsTest.anApprovalIsRefusedIfAColleagueHasAddedToThePlanSinceItWasShown`.

**Limit.** A plan that was read elsewhere is approved as it is when the command starts.

**Without the fix.** With the noted count ignored, the test fails.
