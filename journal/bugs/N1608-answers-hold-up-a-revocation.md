# N1608: Thousands of agents' answers held up a revocation

**Found** by an outside check of size and load, by a model. Its repair was still waiting after a minute.

**Cause.** Each answer is a repair, and repairs went in the order of their approvals.

**Fix.** A plain revocation goes before the answers at the end of the queue that have not begun, and takes its own agent's along, in front. At first one such answer kept it behind them all. It still waits behind another kind of order, or if one of its agent's queued answers shares an action with another's.

**Test.** `QueuedAnswersTest`.
