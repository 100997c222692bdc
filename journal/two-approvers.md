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

## Where it met other features

| Steps | What happened | Now |
|---|---|---|
| A node joins, the policy is added to the listed nodes' files, and the coordinator moves to the newcomer | One operator was enough, and `status` was content. A longer `retentionDays` would have been lost in the same way, and history with it | Nodes report both, and the topology keeps the strictest |
| Unblock while a service is away | Its size was unknown, so it became a plan for two | An unblocking is not sized |
| Any order, during a failover | The same | The size counts as unknown after 5 s |
| A large decision waits for its approvers, and a colleague answers one of its questions | Both were taken, so the plan would overrule the colleague | It counts as that question's answer |
| Two approve with a limit, under a policy of `actions` alone | One could lift the limit | It takes two |

For the first, the file that most nodes have could have won, as it does for placements. But joined nodes have no vote there, so a cluster of only those could never change its policy.
Both settings have a safe direction, which makes a vote needless. The price is that relaxing one takes every node, a dead one too until it is removed.
