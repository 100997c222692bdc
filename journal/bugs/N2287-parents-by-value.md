# N2287: A parent with no key was missed under another spelling, and a reused value led to its former row

- **Found by** an outside check of the fixes to attached databases, by a model. The second came with the fix of K208.
- **Cause.** Such a parent was not looked up. And an entry's own aliases counted only after it.
- **Fix.** Both are done first.
- **Test.** `ParentsTest.norItsSpelling`, and the next.
