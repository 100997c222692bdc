# N2300: A plan that was read in an outage was applied though another repair had changed it

Found on real nodes in an outside check of approvals, by a model. The operator was shown a price of 1, and published 900,001.

**Cause.** A draft that lacked some partitions had no digest, so only its counts were compared. An approval of it could never lapse.

**Fix.** Such a draft is noted and compared like any other (`LastDraft`). A whole draft is still compared with the last whole one, so a restart in between outdates no plan.

**Cost.** If another repair publishes first, what the returning service adds cannot be told from what that one changed. The plan must then be read again.

**Test.** The first three of `PlansInOutagesTest`. The first two failed before.
