# Calls that 0.3.0 gave up ran by themselves

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** Amounts that staff had posted by hand were posted again, also after `keep`.
- **Cause:** Only the listing knew of the exception. A replay gave such a call to the first release that took it.
- **Fix:** A replay asks about it as `call-failed`, unless a person has run or replaced it.
- **Test:** `GivenUpCallTest`.
