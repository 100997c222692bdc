# The end of a copy deleted a row whose change PostgreSQL had refused

**Found by** an outside check of the fixes, by a model. A foreign key cascaded the deletion to rows that no page named again, and the mirror later said that it was current.

**Cause.** Such a row keeps the number of an older copy, so it looked gone. Only the deletion [row by row](N282-copy-meets-a-foreign-key.md) passed over it.

**Fix.** Both ways of deleting share one condition.

**Test.** `MirrorTest.aCopyDeletesNoRowWhoseChangeWasRefused`.
