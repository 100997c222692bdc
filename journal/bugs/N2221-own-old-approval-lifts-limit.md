# N2221: An operator's own older approval lifted a limit

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** It had waited in a paused node. EUR 10,001 left on a plan of EUR 1.
- **Cause.** Only a colleague's approval counted as unseen.
- **Fix.** Anybody's does.
- **Test.** `LateApprovalsTest.anOperatorsOwnOlderApprovalRaisesNoLimit`.
