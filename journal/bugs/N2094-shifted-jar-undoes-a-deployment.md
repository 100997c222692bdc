# N2094: A copied cluster file brought an old jar back, if a new one was listed first

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** The check for N1007 compared jars by their places in the list.
- **Fix.** It compares them by their contents.
- **Test.** `RolloutTest.aCopyOfTheDeployedFileDoesNotBringTheOldJarBack`.
