# K215: A forked group acknowledges writes that the choice destroys

- **Found by.** A model's reading of the journal and the manual.
- **State.** [Both sides now stop](../forked-histories.md#both-sides-stop) when they meet, and a choice writes the loser's actions out first. No fix avoids the loss: by the time that the sides meet, each has acknowledged writes that the other lacks ([K102](K101-rollbacks-that-nobody-sees.md)), and one history has to go.
- **Fixed.** The loser's work was shown only as a count of log entries. `replica dropped` reads its kept folder, finds where the cluster's history parts from it, and lists each action since, with its idempotency key and its outside effects. `DroppedWritesTest` shows that on real nodes.
- **Considered.** Stopping the serving side would spare only the writes between the meeting and the choice, and only if the operator then chooses against it. Every node that a resume has left out comes back with entries of its own, so each would halt a group that is sound. So they stop only for entries that are known to have committed.
- **The second or two after the meeting.** Only a survey, once a second, halted the serving side. But each answer about a replica's state has its reigns and members. So a leader now asks whoever speaks to it from an earlier lineage, and gives the answers to the survey's own rule (`Rivals`). If that finds the fork contested, it halts with its members, one round trip after the first message.
  Their nodes' other leaders then ask those rivals too, and halt if they are shown another history, since the choice is one for all groups. The survey stays for a group whose leader is on none of those nodes.
- **Why only a leader judges.** A follower may lag, and would take entries that it has yet to get for the rival's own. A leader waits for its own reign, which says where the one before it ended.
- **What is left** is K102: a choice drops what one side saved before they met. If the other side cannot show that it has committed anything, the first serves until the choice. To prefer that other side is then the operator's own act, after a dry run that lists the cost.
- **Test.** `ForkSimulationTest.theRulingSideSavesNothingOnceItHasMetARivalWithWritesOfItsOwn` and `norOnceThatRivalContestsAnotherGroup` failed before. Five cases of `ResumeSimulationTest` have a group serve on beside a contesting folder, which real nodes never did. Their nodes now count as removed, for which that is the promise.
  Also `LostCopiesTest.anOperatorMayChooseTheSideThatHasStopped`, `HistoryChoiceTest` and `CutOffNodeTest`.
