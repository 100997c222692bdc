# N2004: `import` exited 0 with wrong rows

- **Found by** an outside check of the clients and connectors, by a model.
- **Cause.** A second file's header began with a byte order mark, and passed for a row. `4E+12` had no decimal mark, and passed for a key. A quoted comma in the header passed for padding. `--encoding` overruled the mark of UTF-8.
- **Fix.** The first two are bad rows, quoted names are left out of the look for padding, and the last is refused.
- **Test.** Four cases of `RowFileTest`.
