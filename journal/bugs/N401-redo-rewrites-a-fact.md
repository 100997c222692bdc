# A redo of two repairs rewrote a fact, and overruled a `keep`

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A fact's note was amended. A revocation then put it in doubt, and it was kept at 999. A resume lost all three repairs, and the redo made it 10, unasked.
- **Cause:** A [redo](../going-back-in-time.md#repairs) applies all lost rulings as one. So the amendment let the fact run on values that only the revocation had brought. A patch did the same.
- **Fix:** The coordinator's counts say about which handlers each lost repair had asked, in each partition (`Directive.Redone`). An input or a patch that such a repair followed runs a fact only on what it saw. If no question came before the input,
  that run is the one which the doubt keeps (`Rework.earlyInputs`), so the old `keep` holds again.
- **Test:** `RedoneOrdersTest`.
- **Not taken:** To give leave only to the last lost repair. Then every `replace` that anything had followed would be asked again, and its correction might be sent twice.
- **What failed:** At first any later question about the handler took an input's leave away. See [N488](N488-redo-drops-a-replace.md).
