# `watch --settled` overlooked a follow-up

**Found** by an outside check of orders and outside effects, by a model. It exited 0 while the follow-up's refund awaited a decision.

**Cause.** It counted only the repair's own effects.

**Fix.** A repair names its `followUps`, and the command looks at each.

**Test.** `PermitsTest.aRepairNamesItsFollowUps`. The exit code was checked only on real nodes.
