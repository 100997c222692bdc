# N2114: An inch mark in a header made `import` trim spaces

**Found** by an outside check of the fixes, by a model.

**Cause.** The fix of N2004 took it for the start of a quoted name.

**Fix.** No quoted name starts straight after a letter or digit.

**Test.** `RowFileTest.norDoesAnInchMarkThere`.
