# N2226: A limit that was given after `done` was ignored

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** `repair apply --max EUR=5` exited 0, and EUR 10,000 left afterwards.
- **Cause.** Such an approval was only recorded. A lapse also dropped the limit on effects.
- **Fix.** It lowers the limits, or is refused if more has been granted. A lapse leaves them.
- **Test.** `LateApprovalsTest.aLimitThatComesAfterTheEndHolds_andTheWaitIsReported`, `WhatApproversSawTest.aLimitOutlastsItsApprovalsLapse`.
