# N2345: A lone stop could change too much, or be lifted with no approval

- **Found by.** An outside check of repairs, orders and money, by a model, from reading. Tests then showed each.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One operator's stop changed more than `secondApproval.actions` | A small repair had hidden the size of a later one, and a take-back is not sized | It takes two once a later repair is approved | `EndedApprovalsTest.oneOperatorCannotStopASmallRepairThatHasHiddenAnothersSize` |
| Closing a question sent the effects that a third operator's stop had withheld | The repair still had its two approvers | Only an approval answers a stop | `LoneStopTest` |
| The first, with a repair that was approved while the small one was stopping | It goes before the take-back, and was sized with the stopped one in force | Such a repair takes two | `EndedApprovalsTest.norApproveOneWhileSuchARepairIsStopping` |
