# A restore from one folder lost postings

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** All nodes were stopped under load, and one node's folder was restored. Sales and ledger then differed for good, in 2 of 6 restores, and nobody was asked.
- **Cause.** One node's replicas end a few entries apart. What [mends that after a resume](N441-resumed-ledger-loses-postings.md) starts when the lineage rises, and a group whose other replicas come back empty goes on with no resume.
- **Fix.** A replica that takes its floor while most voters are empty notes the last term of the best log (`ReplicatedLog.doubtedTerm`), and says so with each vote. Any winner needs such a vote, or is such a replica.
  A leader whose store has no batch of a later term tells its machine of a resume. So the first one to save anything does, and no later one. One lost disk, a move or a reboot changes nothing.
- **Tests.** `ResumeSimulationTest.theLeadersAfterAMajorityWasEmptyKnowThatEntriesMayBeLost` and `LostCopiesTest.theFirstLeaderAfterAMajorityWasEmptyIsToldOfAResume_andNoLaterOne`.
- **Considered.** A real lineage would have to be chosen by one replica, and each decides alone.
- **Cost.** Such a restore is followed by a redo, and by questions about the effects that were due, even if nothing was lost.
- **Not covered.** The note is in memory. It is lost if every replica restarts after a majority has some log again and before the first batch commits. A majority of disks that are old, and not empty, looks like a reboot.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
