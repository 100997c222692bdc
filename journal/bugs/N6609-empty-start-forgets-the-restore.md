# N6609: After an empty start of the coordinator, a restore held outside effects for good

**Fixed in part.** Found in an outside check of resumes, by a model, on real nodes. 0.7.0 has it too.

**How it showed.** A cluster was restored. Before `restore release`, the coordinator lost its folder and was started empty. The release then did nothing, and no payment left.

**Cause.** The release asked only the coordinator whether anything was held.

**Fix.** If the coordinator knows of no restore, the release asks the partitions.

**Left.** `restore status` still says that such a cluster was never restored.

**Test.** Only the finder's script, on one real node.
