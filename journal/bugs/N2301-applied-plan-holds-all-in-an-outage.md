# N2301: A plan that was read before an outage held up all repairs once it was applied

Found on real nodes in an outside check of approvals, by a model. Release 0.5.0 does the same.

**Cause.** Another repair had published since, so the plan had to be compared with a new whole draft. That needed the absent service, and nothing could pass it meanwhile.

**Fix.** A draft that lacks partitions never counts as equal to a whole one from before another repair. So `apply` is refused, and works once the plan has been read again.
An approval that is already next lapses after five seconds of outage, like one that awaits its size.

**Tests.** `PlansInOutagesTest.oneThatWasReadBeforeTheOutageAndAnotherRepairMustBeReadAgain`, and the next. Both failed before.
