# A look-up missed an earlier write to its own key

- **Found by.** An outside check of suspected faults, by a model.
- **How it showed.** Four calls to one key (earn, earn, set the rate to 100, earn) gave 3 points for 102, with no fault and no repair.
- **Cause.** A row of the action's own partition was fetched like any other, and a lane of calls kept the answer for all calls that had
  arrived by then. The lane's own writes did not drop it. Concurrent requests could lose an update in the same way.
- **Fix.** Such a row is not fetched. `LiveSource` reads it on the spot, with a read point just before the action. The read is recorded and
  registered as before, so repairs treat it as any look-up.
- **Test.** `OwnLookUpTest`.
- **Costs and what failed.** Dropping a fetched answer whenever its row is written was not tried: on a hot row an action would never get to
  run. A row of another partition still has only what was committed before the request or call arrived.
