# `run` never ran a handler that was mended in place

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** The question came back, saying that the handler depends on something outside its context.
- **Cause:** The mended code was held to the old record, since it had the same version.
- **Fix:** Code that a `run` gave is not held to the record.
- **Test:** `MendedInPlaceTest`.
