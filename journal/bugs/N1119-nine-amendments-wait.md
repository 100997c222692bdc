# N1119: Nine amendments wait for a service that they do not reach

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Past eight rulings, every partition took part.

**Fix.** Rulings are now read eight to a step.

**Test.** There is no test of its own.
