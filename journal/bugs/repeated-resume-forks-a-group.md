# A resume that was ordered twice forked its group

- **Found by** `lab faults` in CI, once, on an overloaded machine (seed 5487164561559). The run hung, with `orders/0` stopped as forked.
- **How it showed.** One node's log has the same order twice, 0.2 s apart, most likely a client's retry. The second surveyed the two survivors between the first one's end and its election.
- **Cause.** It saw no leader, and so began another lineage. The follower obeyed, since it had no new entry yet. The other had just won, refused, and was left out with the first entry of its term. That entry had not committed, so no write was lost.
- **Fix.** If most voters take part, a resume first waits out their election, and is then refused as needless. And the survivor that is told first refuses while its vote may have made a leader. Later ones obey, or the order would be cut short.
- **Not chosen.** Refusing such a resume outright would strand a group whose voters take part and still cannot elect. Refusing an order from before the replica's term misses a survey that has seen the candidate's.
- **What stays.** With five voters, others can elect a leader without the first survivor. That can still fork a group which had elected nobody for those five seconds. `replica choose` ends that.
- **Tests.** `ResumeSimulationTest.aRepeatedResumeThatMeetsTheElectionOfTheFirstForksNothing`, and `RecoveryTest.anOperatorResumesOnlyAHaltedGroupAndOnlyWithoutTheDead`. Without the fix, 11 of the first one's 12 seeds never get a leader again.
