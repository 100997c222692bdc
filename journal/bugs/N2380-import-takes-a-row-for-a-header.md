# N2380: `import` took a row for a header

**Found** by an outside check of the operator's tools, by a model. With `--skip-bad-rows`, the row `Note,Key` swapped key and note in all later rows. A key that equalled its column's name stopped the import, with no way round.

**Cause.** The fix of N2106 guessed that such a line was a joined file's header, and read the rest by it.

**Fix.** Either guess can load wrong rows, so there is none. The import stops before it loads anything, and says what to do. `--one-header` says that the line is a row.

**Test.** `RowFileTest.aLineThatMayBeAnotherHeaderStopsTheImport_untilItIsSaidToBeARow`. It replaces `theRowsAfterSuchAHeaderGoByIt`, which demanded the guess. The finder's script expects its files to load, so it now needs that option.
