# Two grants under one key shared an id, so revoking one undid the other's work

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** The id did not depend on the request. It does now. See [the fix that it followed](N75-ignored-key-and-small-mismatches.md).

**Test.** `ApiTest.aGrantThatIsRepeatedUnderItsKeyIsTheSameGrant`.
