# N2342: A revoked approver counted again after `unblock`, once the repair was done

- **Found by.** An outside check of repairs, orders and money, by a model, on real nodes.
- **How it showed.** A follow-up's EUR 10,000 left on one valid approval.
- **Cause.** A revocation voided approvals only in active repairs, and one that is done can still cause more.
- **Fix.** The coordinator keeps when each name was last revoked, and no earlier approval counts.
- **Test.** `EndedApprovalsTest.anApproverWhoWasRevokedAfterTheEndDoesNotCountOnceUnblocked`, seen to fail.
