# A folder whose forgotten history had a resume won

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A group was resumed from c alone. Every folder was then restored from before that, or emptied, and 50 rows were saved. c came back with its forgotten folder. The sound majority set its folders aside, as `group-N.kept-1`, and `status` exited 0.
- **Cause.** A later lineage supersedes, whatever the [reigns](N508-a-folder-of-another-history.md) say. It has to: nodes that were named as gone may have elected leaders since, and then contradict the survivor in just this way.
- **Fix.** The outranked side [only stops](../forked-histories.md), and an operator chooses. `ForkSimulationTest.aFolderWhoseForgottenHistoryHadAResumeReplacesNothing` holds that.
- **Considered.** Letting the later reign win would let gone nodes outvote their survivor. What does differ is that a and b have heard c, in their own lineage, after the resume. Comparing those two times needs the nodes' clocks, which may be minutes apart.
  A better way is probably for a resume to name the serial numbers of the survivors' marks: a replica that has since confirmed another mark of a survivor knows that the resume was taken back.
