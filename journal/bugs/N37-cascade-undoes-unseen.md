# A cascade on a plan undid members that nobody was shown

- **Found by:** An outside check of the rulings, by a model.
- **How it showed:** A charge that joined the group after it was listed was undone with it.
- **Cause:** The cascade took every open member of the group.
- **Fix:** It spares those that were open but not shown, and those that ran after the order.
- **Test:** `RepeatedOrdersTest.aCascadeOnAPlanLeavesMembersThatNobodyWasShown`.
- **Also:** A live action after the order is left as a question, even if the undo is its cause.
