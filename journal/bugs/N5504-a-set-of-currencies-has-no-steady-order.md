# A `Set` of currencies had another order in each process

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** A handler printed a `Set<Currency>` of its input. After a restart, a repair kept the revoked price under a `now-throws` decision that blamed the handler.

**Cause.** [N5002](N5002-a-set-of-enums-in-an-input.md) trusted every class of the JDK to hash by value, and `Currency` has no `hashCode`.

**Fix.** A set keeps its JSON's order also if its items are of a concrete JDK class that has `Object`'s hash, or of one whose type arguments may hash by identity.

**Test.** `SetOrderTest.soDoThoseOfTheJdkThatHaveNoHashOfTheirOwn`, seen to fail.
