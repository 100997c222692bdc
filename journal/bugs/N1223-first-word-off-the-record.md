# The first of two answers was on no record

**Found** by an outside check of orders and outside effects, by a model. `audit` had only the second.

**Cause.** It was refused before it was noted.

**Fix.** It is noted too.

**Test.** `WhatApproversSawTest.theFirstOfTwoWordsIsOnRecord_andIsListedIfItsAuthorIsRevoked`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
