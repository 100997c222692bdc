# N1018: `status` said that no repair was open while a plan was

- **Found by.** An outside check under stress, by a model.
- **How it showed.** A hundred answers to decisions followed the plan.
- **Cause.** The command looked only at the last hundred repairs.
- **Fix.** It reads them all, a thousand at a time.
- **Test.** `LaterOrdersTest.statusNamesAnOpenPlanHoweverManyRepairsFollowIt`.
- **Cost.** `status` takes one more request for each thousand repairs.
