# An amendment that came back replayed a fact, unasked

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A sale at 999 was rewritten to 10 when a colleague was reinstated, and its question vanished.
- **Cause:** An entry whose mark had changed was taken for a new order to run the fact.
- **Fix:** Only the repair's own entries count. One that comes back has its run back, or reworked, on what that saw. The rules that voided later runs, and ran facts again for them, are gone with this.
- **Test:** `TakenBackOrdersTest.anAmendmentThatComesBackRunsNoFactOnOtherValues`.
- **Without the fix:** With an entry that comes back taken for a new order, the test finds the card charged again.
