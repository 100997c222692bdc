# N1104: An overtaker hides a guard that flips

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A switch stored a cached counter mark over the other repair's.

**Fix.** It now adds its swing to the mark as it is.

**Test.** There is no test of its own.
