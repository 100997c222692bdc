# N2227: A lost repair had no limit, and needed no second approver

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** After a resume of the coordinator, its follow-ups sent thousands past `--max EUR=5`.
- **Cause.** The record that stands for it had no limits, and the policy covered only ordered repairs.
- **Fix.** Its limit is 0, and the policy covers it.
- **Test.** `LateApprovalsTest.whatALostApprovalCausesNeedsNewOnes`.
- **Cost.** What it had yet to send waits for a new approval.
