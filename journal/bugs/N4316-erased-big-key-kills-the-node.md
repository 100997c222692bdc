# N4316: A repair of a large erased key filled the heap

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** An agent had deleted her 300,000 rows. She was erased, and the agent revoked. The node ran out of memory, again after each restart.
- **Cause.** The erasure's revision deleted all the restored rows at once.
- **Fix.** A revision takes 1,024 rows or a MiB, and hands the rest to a further erasure that only replays have (`replay.ErasurePiece`). Any piece may delete any row, so the pieces need not be the same in two repairs. The oracle demands that the last leaves none. Ending the draft's differences at the erasure without writes was rejected: every search for a past value would have had to know of it.
- **Test.** `LargeErasedKeyTest`. The simulator's small slices give pieces of four rows.
