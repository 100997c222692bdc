# N2340: A stopped repair's payments left on its old approval

- **Found by.** An outside check of repairs, orders and money, by a model, on real nodes.
- **How it showed.** A revocation was stopped before anything had left, and given again with a limit of 0. EUR 9,000 left. In the same way, a stop sent what had waited for relapses.
- **Cause.** The second revocation came before the take-back, so neither changed anything. The effects were still the stopped repair's, and were granted under its old limits.
- **Fix.** Nothing is granted while a repair is being stopped. Afterwards its approval covers the take-back, and a claim of its own needs a new one (`Accounts.whyLapsed`).
- **Test.** `EndedApprovalsTest.aStoppedRepairsPaymentsWait_thoughAnotherOrderWantsThemToo`, seen to fail.
- **What failed.** That first rule let all of the take-back's claims through. Another outside check, by a model, revoked one of two agents again, and the take-back sent what that order wanted. So any repair between the two now ends the approval (`EndedApprovalsTest.aTakeBackSendsNothingUnaskedForAnOrderThatCameBetween`, seen to fail).
- **Later.** Simulator seed 761319725534 failed `LimitsHold`, though nothing had left unapproved. A take-back that waits shows the stopped repair's limit, which had lapsed to 0, and nothing on the take-back said so. It now gives the reason, and the checker follows the lapse to its payer.
