# One rotten bit in a small file kept a node from starting

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** With a high bit flipped in `code/last-started` or `layout.json`, the node exited at every start, and said only "Input length = 1".
- **Cause.** Both were read as UTF-8, and only text that decoded reached the code that handles damage.
- **Fix.** The note of the last start, and a node's process id, are read as bytes, so a damaged one names nothing. A layout that is no text is named as damaged, like one that is no JSON, and stops no neighbour.
  The secrets' readers already named their file.
- **Tests.** `KeptCodeTest.aRottenNoteOfTheLastStartNamesNoRelease` and `ClusterFileTest.aLayoutThatHasRottedIntoNoTextIsNamed_andStopsNoNeighbour`.
