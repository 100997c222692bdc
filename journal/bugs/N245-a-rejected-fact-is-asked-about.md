# A rejected call of a fact was asked about, though the right values reject it too

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** One needless question for each such call, which said that it would record a fact.
- **Cause:** The rule against inventing facts asked before it had run the handler.
- **Fix:** The handler is tried first, without taking serial numbers. A rejection stands with no question. A question now depends on what that trial read.
- **Test:** `RejectedFactTest`.
