# `import` refused two of Unpick's own exports

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** An export to `.tsv`, and one to CSV with a decimal of 100 digits.
- **Cause.** Exports always had commas. The reader counted a number's characters as its digits.
- **Fix.** An export has the separator that `import` expects of its name, and writes 1.234 beside tabs as 1.234E0, which has one reading.
  The limit is on the parsed number.
- **Test.** `CommandsTest.everyExportOfRowsImports`.
