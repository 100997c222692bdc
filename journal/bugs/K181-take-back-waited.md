# K181: Two record checks were never judged to their end

- **Found by.** A reading of the journal, by a model.
- **How it showed.** A take-back waited at `needs-approval` in one. The other was not judged again after its checker was mended.
- **Cause.** Not known, and the records were not kept. With no limit and no holding question, the coordinator withheld a take-back only for a relapse.
- **What was done.** An outside check by a model ran that checker six more times, with stops and two approvers, and all were right. `RelapseTakeBackTest` stops a repair with a relapse, and the simulator now [checks relapses](K314-relapses-were-not-checked.md).
