# After one field was read again, a save was acknowledged and not saved

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** A value that equalled any earlier read counted as unchanged. Such a save is now refused, since it could mean either. See [the fix that it followed](N75-ignored-key-and-small-mismatches.md).

**Test.** `SaveTest.aSaveOfAValueThatALaterReadHasOvertakenIsRefused`.
