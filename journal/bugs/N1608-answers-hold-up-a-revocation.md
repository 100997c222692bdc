# N1608: Thousands of agents' answers held up a revocation

**Found** by an outside check of size and load, by a model. Its repair was still waiting after a minute.

**Cause.** Each answer is a repair, and repairs went in the order of their approvals.

**Fix.** A plain revocation goes before the answers at the end of the queue that have not begun, unless `OrderConflicts` makes it follow one. It still waits if its agent has given one of them, or behind another kind of order.

**Test.** `QueuedAnswersTest`.
