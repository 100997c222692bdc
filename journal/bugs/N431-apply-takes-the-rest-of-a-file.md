# `repair apply` approved the rest of a colleague's file

**Found by** an outside check of the clients and connectors, by a model. The plan was shown with 1 amendment, and applied with 20.

**Cause.** The pages of one file count as one order, and the command remembered only how many orders it had shown.

**Fix.** It remembers the amendments too. If there are more now, the last order counts as unseen. The console offers *Apply* only for a complete plan.

**Test.** `ShownPlansTest`.
