# A reinstatement rewrote a recorded fact

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A payment of 999 came back as 10, unasked.
- **Cause:** A call that is withdrawn and made with another input is a new call, and a new fact ran unasked.
- **Fix:** That of [N123](N123-repair-invents-a-fact.md): it is asked about, and unrecorded meanwhile.
- **Test:** `TakenBackOrdersTest.aFactThatComesBackWithAnotherInputIsAskedAbout`.
- **Without the fix:** With a new fact run unasked, the test finds the card charged 70.
