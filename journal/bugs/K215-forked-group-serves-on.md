# K215: A forked group acknowledges writes that the choice destroys

- **Found by.** A model's reading of the journal and the manual.
- **State.** [Both sides now stop](../forked-histories.md#both-sides-stop) when they meet, and a choice writes the loser's actions out first. No fix avoids the loss: by the time that the sides meet, each has acknowledged writes that the other lacks ([K102](K101-rollbacks-that-nobody-sees.md)), and one history has to go.
- **Fixed.** The loser's work was shown only as a count of log entries. `replica dropped` reads its kept folder, finds where the cluster's history parts from it, and lists each action since, with its idempotency key and its outside effects. `DroppedWritesTest` shows that on real nodes.
- **Considered.** Stopping the serving side would spare only the writes between the meeting and the choice, and only if the operator then chooses against it. Every node that a resume has left out comes back with entries of its own, so each would halt a group that is sound. So they stop only for entries that are known to have committed.
- **Test.** `LostCopiesTest.anOperatorMayChooseTheSideThatHasStopped`, `HistoryChoiceTest` and `CutOffNodeTest`.
