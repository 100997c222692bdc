# N2113: A trigger that stamps a foreign key turned an add into a set

**Found** by an outside check of the fixes, by a model.

**Cause.** The fix of N2012 took any unassigned change of a foreign key for a cascade.

**Fix.** It is none if an assigned column has changed too. If none has, an assignment of the same value is still not proved.

**Test.** `ValuesTest.anAddStaysOneIfATriggerStampsAForeignKey`.
