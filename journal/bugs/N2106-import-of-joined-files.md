# N2106: `import` took a joined file's second header for a row

**Fixed in 0.7.0.** A line with the key column's name in any cell stops the import, which ends the limit below: see [the decision](../refusing-what-can-mean-two-things.md). The rest of this file tells of 0.6.0.

- **Found by** an outside check of the fixes to imports, by a model.
- **Cause.** Only an equal header was known as one, and only a capital E as rounding. A bare quote in a header was paired with one in the first row, so values were trimmed.
- **Fix.** Any line of several column names, with the key, is a bad row, and the rows after it go by it. A UTF-8 mark in a file of another encoding stops the import. A quote counts only at the start of a name.
- **Test.** `RowFileTest.norIsOneThatIsSpeltOtherwise`, and the four after it. Since N2380, no row goes by a second header.
- **Limit.** A header such as `tracking no,key` after `key,name` is still taken for a row: `RowFileTest.norOneWithAnUnknownColumnInTheKeysPlace` is expected to fail. No reader can mend that. The same bytes are a sound file with one header, in which the item `tracking no` has the name `key`, like the row `lock,key` that another test demands.
