# Light traffic alone could fill a node that has many replicas

- **Found by.** An outside check of fifty services on default nodes, by a model, from a class histogram. It was not run to the end.
- **How it showed.** Each log entry took 56 bytes of heap until a snapshot, and a replica kept up to 131,072 of them: 375 MB for 51
  replicas, on a heap of 512 MB.
- **Cause.** Snapshots came after 128 MiB of log, whatever the number of replicas.
- **Fix.** They also come after a number of entries that is taken from the heap: about 5,000 with 100 replicas on a default node, and no
  fewer than before with up to four.
- **Test.** `KeptEntriesTest`.
- **Costs and what failed.** A node with many replicas takes more snapshots, and a replica that was away needs one sooner.
