# N5211: `import` passes a key that starts with a slash, and loads part of the file

- **Found by** an outside check of the operator's tools, by a model.
- **Cause.** The command had its own, weaker check of keys.
- **Fix.** It calls the node's, so the row is bad before anything is loaded, and can be skipped.
- **Test.** `RowFileTest.soIsAKeyThatANodeWouldRefuse`.
