# A call that moved lost its rulings, its question, its ids and its serial numbers

**Found.** An outside check of the engine, by a model. A second repair made a parent send another call ahead of one that the first had
added. A waived charge came back, an open question closed, and an invoice got a new number.

**Cause.** The position of a replay-only call held its index among all its parent's calls. Any new call ahead of it, to any key, withdrew it
and made another action.

**Fix.** A call now keeps the place that it has, and new places leave gaps, so a later repair can put a call in between. One that must
really move takes its past along: see [N38](N38-calls-in-a-new-order.md). Earlier releases moved calls without a link, so only the last such
place counts.

**Test.** `CallOrderTest.aNewCallAheadOfAnotherLeavesThatOneWhereItIs`, and the tests of calls that move.
