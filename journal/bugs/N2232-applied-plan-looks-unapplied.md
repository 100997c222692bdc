# N2232: After a resume, an applied plan looked unapplied

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** It could be discarded while its values stood, and no question named it.
- **Cause.** Of a leader that the survivor never saw, no repair number is known to mean the same.
- **Fix.** `history-lost` names the plan. It stays a plan, since the number may have been used again, and applying it again is right.
- **Test.** `LateApprovalsTest.aPlanThatALostLeaderHadAppliedIsAskedAbout`.
