# With one clock fast, an export up to a time left actions out

- **Found by.** An outside check of a cluster that ages, by a model.
- **How it showed.** A leader five minutes fast called another service. `export history --until` of that service then wrote 0 of 20 records,
  and exited 0.
- **Cause.** A listing filters by the actions' times, but stopped at the first position over a minute past the range. A call moves positions
  ahead, and not times.
- **Fix.** It stops at the first live action whose own time is past the range. A partition notes the latest time from which its clock was
  set back, and no action before that ends a listing.
- **Test.** `WrongClockTest.aListingUpToATimeHasTheActionsWhosePositionsAreFarAhead`.
- **Costs and what failed.** One more keyed value in a partition's store, written only when its clock is set back by over ten minutes. Such
  steps under an earlier release are found by one pass over its history, after the upgrade. Until that ends, a listing reads on to the end of history
  (`WrongClockTest.aListingUpToATimeIsWholeAfterAnEarlierReleaseSetTheClockBack`).
