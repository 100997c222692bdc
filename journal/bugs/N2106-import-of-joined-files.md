# N2106: `import` took a joined file's second header for a row

- **Found by** an outside check of the fixes to imports, by a model.
- **Cause.** Only an equal header was known as one, and only a capital E as rounding. A bare quote in a header was paired with one in the first row, so values were trimmed.
- **Fix.** Any line of several column names, with the key, is a bad row, and the rows after it go by it. A UTF-8 mark in a file of another encoding stops the import. A quote counts only at the start of a name.
- **Test.** `RowFileTest.norIsOneThatDiffersFromTheFirst`, and the four after it.
- **Cost and limits.** A true row that holds nothing but column names needs JSON Lines. A second check found headers with an unknown name. One that has the key's name in its place now stops the import. One such as `tracking no,key` is still taken for a row: `RowFileTest.norOneWithAnUnknownColumnInTheKeysPlace` is expected to fail.
