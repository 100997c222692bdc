# N6602: An erased value stayed in the copies of pages

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** One order amended Ann's and Bob's actions. She was erased, and he three days later. When he was `gone`, nine files of the keepers still had his address.

**Cause.** Blanking her verdict made a new page, which had his. Pages only expired with the history of their own day.

**Fix.** [Each purge drops all earlier pages.](../pages.md#erasure)

**Test.** `PagesTest.anErasureIsNotGoneWhileAYoungerPageHasItsValues` failed before.
