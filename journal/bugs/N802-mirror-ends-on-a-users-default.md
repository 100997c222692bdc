# A user's `not null default 0` ended the mirror

**Found by** an outside check of the fixes, by a model. With a view on the table it exited at each start. Without one it removed the constraint.

**Cause.** The fix for [N430](N430-mirror-keeps-a-canarys-type.md) guessed a field's earlier type from its column, and took this one for a counter.

**Fix.** The layout notes each field's type, and only a change of that changes the column. With no note yet, only a `bigint` for a decimal is changed.

**Test.** `MirrorTest.theUsersOwnDefaultsTypesTriggersAndRulesStayAndHoldUpNothing`.
