# An amendment's CSV read cells as JSON

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** `null` in a number's cell set it to null with no warning. `FALSE`, `f`, `0` and `450.0` refused the file.
- **Cause.** `AmendmentCheck` parsed a cell as JSON, where `import` had code of its own.
- **Fix.** Both use `NumberStyle` and `FlagWords`. If an input does not fit with 450.0 in place of a whole number, it is tried with 450.
- **Test.** `AmendmentCellsTest`.
