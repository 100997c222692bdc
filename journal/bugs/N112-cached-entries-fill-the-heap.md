# One dead node killed a second

- **Found by.** An outside check of fifty services on default nodes, by a model.
- **How it showed.** With one of three nodes down, 80 MB of plain inserts made a survivor exit with a full heap.
- **Cause.** Each group's leader kept up to 8 MiB of log entries for a follower that was behind. A dead node is behind in every group, and a
  survivor led more than fifty.
- **Fix.** `EntryCache` gives the node an eighth of its heap, in even shares for its replicas. The same share bounds how far a leader's disk
  may fall behind.
- **Test.** `EntryCacheTest`.
- **Costs and what failed.** With over eight replicas on a default node, a follower that is behind is served from disk sooner.
