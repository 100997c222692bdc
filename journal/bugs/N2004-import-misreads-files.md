# N2004: `import` exits 0 with wrong rows: from joined exports, a key such as `4E+12`, a quoted comma in a header, or a byte order mark that contradicts `--encoding`

**Found** by an outside check of the clients and connectors, by a model. It showed in two runs of two, and the control passed.

**Cause,** by reading. In that order: `RowFile.csvRow` misses a header with a byte order mark, `KeyCells.ROUNDED` demands a decimal mark, `FileFormat.isPadded` looks inside quotes, and `FileFormat.open` ignores the mark.

**Open,** with no test yet.
