# N1603: Large forwarded edits killed a partition's nodes

**Found** by a review of the design, by a model.

**Cause.** A waiting command counted as 512 bytes unless it invoked a handler.

**Fix.** `Weights` counts edits, receipts, noted reads and an adapter's reports too.

**Test.** `RequestTest.anEditWeighsWhatItCarries`.

**Cost.** An edit's fields are encoded once more.
