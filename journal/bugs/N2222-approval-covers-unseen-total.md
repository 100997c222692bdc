# N2222: A plain approval covered a total that was never shown

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** `repair show` said EUR 101, and `repair apply` let EUR 90,101 leave.
- **Cause.** At `needs-approval`, the defaults came from the total at that moment.
- **Fix.** Such a repair has a `draft` too, which every client already quotes. The defaults come from that.
- **Test.** `LateApprovalsTest.aPlainApprovalCoversOnlyTheTotalThatWasShown`.
