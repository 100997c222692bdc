# A resume that was ordered twice forked its group

- **Found by** `lab faults` in CI, once, on an overloaded machine (seed 5487164561559). The run hung, with `orders/0` stopped as forked.
- **How it showed.** One node's log has the same order twice, 0.2 s apart, most likely a client's retry. The second surveyed the two survivors between the first one's end and its election.
- **Cause.** It saw no leader, and so began another lineage. The follower obeyed, since it had no new entry yet. The other had just won, refused, and was left out with the first entry of its term. That entry had not committed, so no write was lost.
- **Fix.** If most voters take part, a resume first waits out their election, and is then refused as needless. And the survivor that is told first refuses while its vote may have made a leader. Later ones obey, or the order would be cut short.
- **Not chosen.** Refusing such a resume outright would strand a group whose voters take part and still cannot elect. Refusing an order from before the replica's term misses a survey that has seen the candidate's.
- **What stayed.** With five voters, others could elect a leader without the first survivor. They could also get the first order after the second had passed them over.
- **The second fix.** The first survivor asks all other survivors and voters to abstain, and obeys only once each survivor has promised. One that leads, or has gone past the order's log, makes it refuse.
  That replaces the rule about its own vote. A promise ends when its replica gets the order, or after 7 s, once it has asked the first what became of it.
- **Its cost and its edge.** A refused order can delay an election by those 7 s. Promises are not stored. If the order is cut short, and the others restart or wait 7 s while they cannot reach the first, they are
  [a majority that a resume has left out](../what-replicas-cannot-know.md#k102-a-resume-beside-a-living-majority): they cannot tell that from a first survivor that died before it obeyed.
- **Not chosen for it.** Halting all survivors, as `replica choose` does: that distrusts their disks, and an order that is cut short would leave a sound group halted.
- **Tests.** `ResumeSimulationTest.aRepeatedResumeThatMeetsTheElectionOfTheFirstForksNothing`, and `RecoveryTest.anOperatorResumesOnlyAHaltedGroupAndOnlyWithoutTheDead`. Without the fix, 11 of the first one's 12 seeds never get a leader again. `norDoesOneOfFiveVoters` and `norDoesOneThatOvertakesTheFirst` failed in all 12 without the second.
- **Since then,** promises are stored and end only by a word: see [K403](K403-a-resume-that-is-cut-short.md).
