# A redo dropped a fact's `replace` if a later repair had asked about any action of its handler

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A fact was replaced, and became 10. A later revocation asked about another customer's. After a resume the first was at 999 again, with 10 on its card.
- **Cause:** The fix of [N401](N401-redo-rewrites-a-fact.md) knows only the handlers that a lost repair asked about.
- **Fix:** An input loses its leave only where the values that it was given for are known: if no lost repair before it had asked about the handler. Or if a later `keep` shows that there was a later question.
- **Test:** `RedoneOrdersTest.anAnswerRunsItOnTheValuesThatWereShown`.
- **What it gives up:** If lost repairs asked about a fact both before and after its `replace`, and the second question was still open, the redo runs it on the last values. That is a part of [N402](N402-redo-brings-a-revoked-price-back.md). An answer would have to record a hash of what was shown.
