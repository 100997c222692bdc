# A stop discarded unread additions

**Found** by an outside check of orders and outside effects, by a model. `discard` was refused, and `stop` was not.

**Cause.** It had no such check.

**Fix.** It is refused for a plan that a colleague has added to.

**Test.** `WhatApproversSawTest.aStopDiscardsNoColleaguesAddition`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
