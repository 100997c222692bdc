# A plan of 0.5.0 let held payments go when it was drafted again

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** Its effects named no plan.

**Fix.** An open effect of an earlier format waits while any open repair has not been drafted past it.

**Test.** None: no stored folder of 0.5.0 has such a queue.
