# The first of two answers was on no record

**Found** by an outside check of orders and outside effects, by a model. `audit` had only the second.

**Cause.** It was refused before it was noted.

**Fix.** It is noted too.

**Test.** None yet.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
