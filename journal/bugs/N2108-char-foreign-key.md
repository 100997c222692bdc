# N2108: Work stood unasked if its foreign key had another type than its parent's key

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** `unpick.describe` looked only at the parent's type.
- **Fix.** It looks at both, and a `char`'s padding is left out.
- **Test.** `ParentsTest.norNeedItHaveThatKeysType`.
