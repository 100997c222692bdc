# The console turned a deleted member inside a list into null

**Found by** an outside check of the fixes, by a model. A handler still saw the deleted entry of a map.

**Cause.** The fix for [N424](N424-console-copies-a-list.md) sent null for it, and a merge removes nothing.

**Fix.** Such a list is set whole, and the dialog says so.

**Test.** `ConsoleTest.anOrderHasJustWhatWasTypedForIt`.
