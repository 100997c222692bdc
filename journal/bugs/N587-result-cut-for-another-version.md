# A result failed if its handler's input changed while it was queued

**Found by** [the simulator](../changing-kinds.md), once its deployments changed kinds.

**How it showed.** `call-failed` named a member that the answer had.

**Cause.** The answer was cut for the version that was active when it came, and dropped.

**Fix.** The entry keeps the answer until the result has run, and it is cut again if it does not fit.

**Test.** `EffectsThroughDeploymentsTest.soIsOneWhoseResultStillWaitsThen`.

**Cost.** One more pass over the entry for each result. Not measured.
