# N2500: One approver's stop did not withhold an accepted relapse's payments

- **Found by** an outside check of the fixes to relapses, by a model, from reading. A test then showed it.
- **How it showed.** Two operators had applied a repair, and one stopped it while its relapses were being published. Its record said that its effects wait, and the revoked price was charged again.
- **Cause.** Those payments are the follow-up's claims. `Accounts` held claims back only for a repair that was really being stopped.
- **Fix.** They also wait while the repair is withheld with a stop that no approval has answered.
- **Test.** `RelapseTakeBackTest.oneOfTwoApproversCanWithholdWhatAnAcceptedRelapsePays`, seen to fail.
