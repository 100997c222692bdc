# N2610: A restore took the history of nodes that a resume had left out

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** Two nodes were cut off from the third and from clients, but reached the backup. The third was resumed. A restore to a time within the split exited 0, and lacked all 8 acknowledged writes.
- **Cause:** Both sides uploaded. The planner took the first progress that vouched for its time, and the heads were merged by time alone.
- **Fix:** `Lineages` finds the latest lineage that vouches for a time, in the heads and in each node's next 30 seconds of files. Restores, audits and pruning ignore earlier lineages. Among heads the later lineage wins, unless the other's chain began after it had ended.
- **Test:** `ForkedBackupTest`. Four of its six cases were seen to fail. The others guard what worked before.
- **Considered:** To stop the uploader of an earlier lineage. It would have to read all heads in each round, and a cluster that was put back from copies could never upload again.
- **Cost:** Once a group was resumed, each plan reads those indexes too. If the resumed side is discarded without a choice, the backup's latest time stands still until the other side's leaders change.
- **Later:** A restore to such a time is refused unless it names a side. Before that, the rule ignored the later choice. A time for which only the left-out side has uploaded still gives that side. Both are the two histories of [K215](K215-forked-group-serves-on.md).
