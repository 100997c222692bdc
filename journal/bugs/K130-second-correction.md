# Several decisions together led to a second correction

**Found** by a reading of the journal, by a model.

**Cause.** `DependentSearch` followed a guard only if one add could flip it, by the margin of its first run.

**Fix.** It adds up all the adds that it has found, and how far repairs have moved the counter.

**Test.** `FlippingGuardsTest`.

**Cost.** On a busy counter with guards, more corrections wait for decisions.
