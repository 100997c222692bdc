# N1303: one false 404 made all earlier times unrestorable

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** The window began at the 404, and `backup check --at` refused a time that it had passed.
- **Cause:** One missing marker counted as a wiped store. The node deleted its head, and the next base wrote a gap from the beginning.
- **Fix:** No head is deleted. A missing log file is confirmed by a listing, a first gap is taken from heads that are read again, and a time inside a gap is restored if its chain is whole.
- **Test:** `UntrustedPlaceTest.oneFalseAnswerLosesNoTime`.
