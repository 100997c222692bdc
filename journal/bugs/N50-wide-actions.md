# A repair of wide actions took the square of their width

**Found.** An outside check of histories under faults, by a model. Five actions of 9,000 rows took over a minute.

**Cause.** A past value is what the next write found. For each cell that action was decoded again, and its writes were searched one by one.

**Fix.** A job keeps the last large actions of a key, up to 16 MiB, and a run with many writes finds them by an index.

**Test.** `RepairsEndTest.aWideActionIsNotLoadedAgainForEachOfItsRows`.
