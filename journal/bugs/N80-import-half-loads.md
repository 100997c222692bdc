# `import` passed its check, and then loaded half of a file

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** A counter over 10^18, a decimal such as 1e101, or a row of over 262,144 characters stopped every run at that line.
- **Cause.** The check knew the fields' types, but not the cluster's limits.
- **Fix.** It applies those limits. A row that is legal but too large for one request goes in by an insert and some sets.
- **Test.** `RowFileTest.whatTheClusterWouldRefuseIsABadRow`, and `CommandsTest.everyExportOfRowsImports`.
- **Costs and what failed.** One text so long that no request can carry it is a bad row, though a handler can write one.
- **Found in the fix** by an outside check of the fixes, by a model. A second run at first finished a large row that lacked its last fields,
  and so put back one that a person had cleared. It now leaves such a row alone and names it.
