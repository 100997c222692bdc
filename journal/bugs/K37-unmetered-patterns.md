# One name stuck every replica

- **Found by.** An outside check of the known issues, by a model.
- **How it showed.** A pattern that backtracks, used through `asMatchPredicate` in a call, held a partition for good.
- **Cause.** Only direct calls of some methods were metered.
- **Fix.** The predicates and the other splits are metered. `MethodReferences` turns a reference to any rewritten method into a call in the same class.
- **Test.** `ServiceJarTest.endlessCodeIsStoppedAndTheNextHandlerRuns`.
- **A `Scanner`** matches in a buffer of its own, so `MeteredScanner` peeks at what is ahead and rehearses each match on metered text. That matches everything twice, and a delimiter is tried on all the text at once.

## Hangs that no meter can end

- **How it showed.** A call that hung through reflection, or in a `synchronized` deadlock, was tried by each leader in turn, and again after each restart. So was a request that its client retried. A replay that hung held its repair for good, and nothing said so.
- **Fix.** The engine names each piece of a service's code before it runs: release, handler and input. `Stall` says which one a thread is stuck in, and `Culprits` tells the other nodes before the leader hands over, and keeps it in a file for a restart. Such a piece fails without running, which already puts a call or a replay to a person. The threads of repairs are now watched too, and replaced.
- **Who is not accused.** A thread that waits inside the engine, as for a disk, or that could run and gets no core. Its leader hands over as before.
- **Tests.** `StuckCallTest`, `CulpritsTest`, `StallTest`.
- **Options dropped.** Running handlers on a thread that can be left behind costs a switch for each action. Marking a call in the log before it runs costs a commit. Naming the action and not the input would let a client's next key stick the next leader.
- **Costs, and what is left.** One small object for each run. A stuck thread cannot be ended, so its node needs a restart. A harmless run of the same input fails too meanwhile, even if the hang came from the data. Such a hang meets other inputs too, so a handler that has stuck two nodes fails for all of them. One node is not enough for that: a handler that logs to a hung disk would fail everywhere. A group with two stuck replicas of three stops once their queues are full, until one is restarted.
