# Two approvers

**Problem.** One person could revoke, approve and move any sum. Seven orders queue a repair, and most are given before its size is known.

A check in each order would have missed `revoke --apply`, decisions and reopenings, which have no plan yet. So there is one check, when a queued repair's turn
comes. With one approver it is first drafted whole, as one that may have outgrown its approval already is. If it is too large, its approval lapses. So with a
policy, a small repair no longer publishes while it drafts. That cost was not measured.

Only `apply` counts as an approval. Counting the author of a decision would let an operator be both people, through an agent that they delegate to.

A stop needs nobody else, although it takes values back: it is a brake, and returns to a state that stood before.

Orders about outside effects make no repair, and their sums are not at hand where they are taken. So the second operator repeats the order, and a limit in money
covers every effect of a service that has any. Such an order now asks the coordinator before it acts. It already needed it afterwards, for the audit trail.

Neither the simulator nor `lab faults` sets a policy yet.
