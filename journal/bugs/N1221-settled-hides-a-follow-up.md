# `watch --settled` overlooked a follow-up

**Found** by an outside check of orders and outside effects, by a model. It exited 0 while the follow-up's refund awaited a decision.

**Cause.** It counted only the repair's own effects.

**Fix.** A repair names its `followUps`, and the command looks at each.

**Test.** `PermitsTest.aRepairNamesItsFollowUps`. The exit code was checked only on real nodes.

**Its script.** `orders/settled-hides-follow-ups-refused-refund` breaks in its set-up. Its plan rebooks a label, which is worth nothing, so the [default limit](K211-no-default-limits.md) allows no money. The follow-up's refund of EUR 99 waits at `needs-approval`, and never reaches the provider that is to refuse it.
That wait is right: nobody has seen the sum. With one `apply` added there, and its own check unchanged, the script passes.
