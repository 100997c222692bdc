# N2023: one start with a slow clock made --at give a later state

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A time of the day before restored the end of that start.
- **Cause:** The fix of N1305 took the newest note whose wall time fitted.
- **Fix:** Notes belong to a watch, in which a clock never jumps. Only a watch that is shown to have lasted until that time counts. A time that stays open is refused, with the commit times that it can mean.
- **Test:** `UntrustedPlaceTest.aSlowStartHidesNoEarlierTime` and `clocksThatNeverAgreedLeaveATimeOpen`.
