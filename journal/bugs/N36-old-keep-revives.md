# An old `keep` on a plan revived an undone action

- **Found by:** An outside check of the rulings, by a model.
- **How it showed:** Applying the plan charged the card again.
- **Cause:** The keep overwrote the later undo.
- **Fix:** No answer to a question ends an undo. See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest.anOldAnswerOnAPlanRevivesNothing`.
