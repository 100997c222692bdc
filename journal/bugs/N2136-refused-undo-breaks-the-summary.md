# N2136: A refused undo in a database broke `repair show`

- **Found by** an outside check of attached databases, by a model. It took one undo that was refused or pending, and one later write that was asked about. No release had it.
- **Cause.** Since K206 such an action has no difference to show, and the sorting of examples demanded one. The console did too, which was found by reading.
- **Fix.** Both do without.
- **Test.** `StatusTest.aRefusedUndoIsShownBesideAWriteThatIsAskedAbout`, which failed before the fix. The console's line has none.
- **Cost.** None.
