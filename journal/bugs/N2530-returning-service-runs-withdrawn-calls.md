# N2530: A returning service sends the effects of calls that a repair has withdrawn

**Fixed** by [the gate](../effect-gate.md). Found in an outside check of the core, by a model, on real nodes.

**How it shows.** A revoked agent's 1,000 calls wait for a service that is away. On its return 430 and 470 of their effects left after a pause, and 30 after a kill. Each is then compensated, or awaits a decision.

**Cause.** The calls arrive ahead of their withdrawals, which travel on another link and need the coordinator's brief and a job. A partition holds back only the effects of what it has queued or drafted.

**The attempt.** A new leader took no calls until it had heard who is revoked. The effect still left, since the withdrawal is still a job behind its call.

Two other ways were only reasoned about. The sender could hold its calls until the withdrawals are acknowledged, but a paused node has them in its sockets already, and calls would need the coordinator.
The receiver could hold late calls' effects until every open draft has passed their callers. That needs a new stage in the outbox, and a paused node does not know that a draft is open.

**Test.** `CallsInAnOutageTest.aReturningServiceSendsNothingForACallThatAPlanHasWithdrawn`, and the three after it.
