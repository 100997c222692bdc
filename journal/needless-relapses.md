# Needless relapses

**Problem.** Three simulator seeds held an action that the oracle did not. The repair then needed an approval, and `verify` failed. They were filed as one bug of patched handlers. Each had its own root, and the second had no patch.

To tell a relapse, the engine works out again what the kept run of the last published doubt was, and compares the values on which the two rest.

| Seed | Root | Now |
|---|---|---|
| 500042984114 | Step 2 of a kept run is left out if today's code is a fact, strays or only stands in. `Rerun` knew that, and the second working-out did not. It got other results than were published, and fell back on the doubt's own reads, which are the right values and not those of its run | `KeptRun` has the condition, once for both |
| 930388682828, at 54686d69 | A scan was filed under the existence of the row at which it starts. A scan that was new but right, and a row that was wrong but no news, so made one value that was new and wrong | A scan is a value of its own. The oracle had the same confusion, and was spared here only because it took the shorter recorded scan to tell nothing |
| 53433095141 | The second working-out peeked at a new serial number, where the published run had an issued one. So its results differed too | It gets the published numbers |

Each has a test in `RelapseTest` whose name starts with `norIsA`, and which was seen to fail.
