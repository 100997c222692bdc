# A folder of another history was taken for an old one

- **Found by.** A model, going through what a group's identity had been meant to prevent.
- **How it showed.** Empty every folder, or restore them all, and let the cluster run. Then bring one node back with a folder of the history that was forgotten.
  On three real nodes after a restore, that node took the lead, 10 of 10 rows that a majority had saved since were gone, 40 forgotten ones were back, and `status` exited 0.
  With the fix all 10 stayed. In the simulation all of 24 seeds failed without it.
- **Cause.** Raft takes two logs for the same if their terms are, and both histories had used the same terms. Founding a group only once does not help: emptying every folder
  also empties the record of that, and a restore is no founding. The folder's mark could even prove it, and its serial numbers made sound replicas doubt theirs.
- **Fix.** When the first entry of a term commits, its leader draws a random token. The term, that index and the token are a `Reign`, and the first reign is the group's identity.
  Followers ask for their leader's once in each term, and keep the first four and the latest 124 in `raft/reigns`. Every answer about a replica's state carries them, and no replica takes part after
  its start without such answers. Two reigns contradict each other if they share a term or an index but not the rest, or if the later term starts earlier. Replicas that contradict each other
  ignore each other's word, and one that most of its members contradict is superseded, as after a resume. Nothing is learnt about marks from a superseded replica.
- **Why it cannot reject a true replica.** A replica keeps only reigns that have committed in its own log, and each is drawn once. So the file may be late, lost or damaged, which only hides a difference.
  That is why it needs no place in the log or the snapshot, and no sync before anything.
- **Test.** `ResumeSimulationTest.aFolderOfAnEarlierFoundingOrOfAForgottenHistoryTakesNoPart`, and the planted fault `histories-are-not-compared`.
- **Considered.** One number from the founding would miss restores. Comparing the entries themselves takes two rounds, and fails once either side has dropped them. A random jump in the term
  does not fit the 23 bits that a batch's id has for it.
- **Cost.** One question and one synced file of up to 3 KB for each replica and election. The entries that follow wait for that write.
- **Not covered.** [A forgotten history that had a resume](N822-a-forgotten-resume-wins.md). A folder that has never run under 0.4.0 has no reigns. Two histories that part at a restore look alike once each has had over 124 leaders since, unless their reigns still cross.
  A resume that is ordered before either side has been superseded chooses by term.
- **Since.** [Forked histories](../forked-histories.md) closes these, but for the folder that has no reigns.
