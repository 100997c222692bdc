# N2021: after a fast clock was set right, a restore lost the later writes

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** `restore` exited 0 without them.
- **Cause:** An idle group vouches for times that are in no batch. A restart forgot those, so new batches got times that the backup had closed.
- **Fix:** A leader moves its commit clock past the backup. Times that were used twice are refused.
- **Test:** `UntrustedPlaceTest.writesAfterAFastClockWasSetRightAreRestored`.
