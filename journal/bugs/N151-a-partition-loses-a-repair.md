# A partition that went back to before a repair's end stayed unrepaired

**Found by** a probe of the fixes for [going back in time](../going-back-in-time.md), by a model.

**How it showed.** One or more groups went back to a random point in the first 30 ms of a small revocation. In 109 of 300 runs the repair said `done`
while a partition kept the revoked agent's work. In one, the next repair did not start.

**Cause.** A partition that was told of a finished epoch closed its own, whatever it had done in it. Its peers had published their part, so they
did not send their amendments and notices again.

**Fix.** The coordinator keeps a stamp of each partition's reports, and has the lost repairs [done again](../going-back-in-time.md#repairs). The stamps
also order the reports, which `Voice` had done by terms.

**What failed.** `SetbackTest` runs the simulator's applications twice, with and without a loss, and found these in the first version:

- The redo listed the closed epochs before the interrupted one had closed.
- `Recheck` waited for a short queue, while a chain waited for the frontier that `Recheck` held.
- An action that was published while it waited kept reads that no longer held, and the redo trusted them.
- A call that had moved in the interrupted epoch lost its verdicts, since that epoch was told from the new one by its repair.
- A report that was sent before the challenge arrived after the vouching. The partition then took a frontier that rested on its lost work.

The simulator found one more, with no loss at all: a leader that held its repair messages back did not store them either.

**Wrong guess.** That a redo of several repairs must give the same rows as the repairs did. It differs where an action is in question.

**Tests.** `LostRepairTest`, `LostRepairEffectsTest`, `SetbackTest`, and `CoordinatorGoesBackTest.aLostRepairIsDoneAgainWhereAPartitionHasLostItToo`.
