# A recorded fact was lost after two reinstatements

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A call came back with just its recorded input, and was asked about as a fact that had never been recorded.
- **Cause:** A call that comes back with another input is a new call. That was judged against the last offer before its withdrawal, which had never run.
- **Fix:** It is the old call again once it is offered what its last run had.
- **Test:** `TakenBackOrdersTest.aFactThatIsOfferedItsOwnInputAgainIsBack`.
- **Without the fix:** Without the comparison of inputs, the test finds 0 owed for 999.
