# N2106: `import` takes a joined file's second header for a row if it differs from the first, and takes the rounded key `4.01235e+12`

**Found** by an outside check of the fixes to imports, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `RowFile.csvRow` knows only an equal header, and `KeyCells` only a capital E. With another order of columns, keys and values swap. It is the rest of N2004.

**Open,** with no test yet.
