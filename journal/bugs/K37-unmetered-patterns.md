# One name stuck every replica

- **Found by.** An outside check of the known issues, by a model.
- **How it showed.** A pattern that backtracks, used through `asMatchPredicate` in a call, held a partition for good.
- **Cause.** Only direct calls of some methods were metered.
- **Fix.** The predicates and the other splits are metered. `MethodReferences` turns a reference to any rewritten method into a call in the same class.
- **Test.** `ServiceJarTest.endlessCodeIsStoppedAndTheNextHandlerRuns`.
- **A `Scanner`** matches in a buffer of its own, so `MeteredScanner` peeks at what is ahead and rehearses each match on metered text. That matches everything twice, and a delimiter is tried on all the text at once.
- **Costs and what failed.** Reflection or a `synchronized` deadlock can still hang a handler. A call that does so is tried by each leader in turn.
