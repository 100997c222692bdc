# `failed` reopened the wrong refund

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** After two repairs of one charge, the word about the first refund reopened the second.

**Cause.** An id names no repair, and the last listing was taken.

**Fix.** With more than one compensation, the order is refused until it names the repair. Any of them can be reported.

**Test.** `PeoplesWordsTest.ofTwoRefundsTheOneThatFailedHasToBeNamed`.
