# A suspect that was not asked about hid the later fixes by hand

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A bot added 30 and took 30, a clerk took 5, the bot added 40, and the clerk took 20 twice. After a revocation, a reinstatement and another revocation the counter had 55 for 95, and nothing was asked.
- **Cause:** The first suspect used up the counter's one question, and was then let off, since it had found the right value.
- **Fix:** A suspect that stands for later adds is always asked about. See [N341](N341-undo-ends-the-walk.md), which has the same root.
- **Test:** `FixByHandTest.aSecondRevocationAsksAsTheFirstDid`.
