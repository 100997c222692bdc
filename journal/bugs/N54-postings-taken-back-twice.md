# A posting was taken back twice

**Found by** outside checks of history, of the outbox and of leads, by a model.

**How it showed.** The action that an `into` effect made was undone, by an amendment or by a choice that Unpick offered. Its sender then reversed it too.

**Cause.** Nothing told such an action from any other request, and the outbox still counted it as held.

**Fix.** Amendments, `undo` and `replace` refuse it, and name the action to change. Its questions have groups of their own, so a cascade or an order for a group never takes it in.

**Test.** `PostingsTest.itCanBeKept_butNeitherUndoneNorAmended`.

**Left.** A posting that an earlier release has already undone is still reversed if its sender changes.
