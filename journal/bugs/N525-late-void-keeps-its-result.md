# A void that waited for weeks left its result in place

- **Found by:** The simulator, once weeks passed amid its orders.
- **How it showed:** A void goes through after its action's retention has run out, while another repair is being applied. That repair is stopped before it has published anything. The row keeps the voided label's tracking number.
- **Cause:** A partition leaves its follow-ups out of its reports while a repair is being applied, and they do not count in its `pinClock`. A repair that is dropped needs no new report, so the coordinator moves the horizon on the old one. The follow-up then falls below it.
- **Fix:** `Liaison.pinClock` holds the horizon while a follow-up has not been taken.
- **Test:** `LateVoidTest.alsoIfItHasWaitedForLongerThanHistoryIsKept`.
