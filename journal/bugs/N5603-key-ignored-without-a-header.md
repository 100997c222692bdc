# `erase --no-header --key 2` erased whomever the first column named

**Found by** an outside check of the fixes to files and nodes, by a model.

**Cause.** `--key` names a column by its header, and was ignored without one.

**Fix.** The pair is refused.

**Test.** `KeyFileTest.aColumnCannotBeNamedWithoutAHeader`.
