# A second import put back a field that a person had cleared

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** A large row that lacked its last fields was taken for an interrupted import. It is now left alone, and named. See [the fix that it followed](N80-import-half-loads.md).

**Test.** `CommandsTest`.
