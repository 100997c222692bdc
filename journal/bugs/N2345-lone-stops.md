# N2345: A lone stop could change too much, or be lifted with no approval

- **Found by.** An outside check of repairs, orders and money, by a model, from reading. Tests then showed both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One operator's stop changed more than `secondApproval.actions` | A small repair had hidden the size of a later one, and a take-back is not sized | It takes two once a later repair is approved | `EndedApprovalsTest.oneOperatorCannotStopASmallRepairThatHasHiddenAnothersSize` |
| Closing a question sent the effects that a third operator's stop had withheld | The repair still had its two approvers | Only an approval answers a stop | `LoneStopTest` |

A repair that is approved between the stop and the end of the small one still goes before the take-back, and is sized with the stopped one in force. That is known only from reading.
