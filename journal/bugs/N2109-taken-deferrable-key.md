# N2109: An undo in an attached database is refused if a row passed through a deferrable key that was taken

**Found** by an outside check of the fixes to attached databases, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `Arrivals` probably releases the arrival while the old row holds the key. It is the rest of N1418.

**Open,** with no test yet.
