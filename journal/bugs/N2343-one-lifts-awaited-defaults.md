# N2343: One of two approvers lifted their default limits alone

- **Found by.** An outside check of repairs, orders and money, by a model, on real nodes.
- **How it showed.** Both gave `revoke --apply`, and one then `--no-limit`. EUR 10,001 left for a plan of EUR 1.
- **Cause.** Defaults that were yet to be set looked like no limit, so that was no raise.
- **Fix.** Limits are compared with the defaults that they would get now.
- **Test.** `EndedApprovalsTest.oneOfTwoApproversCannotLiftTheDefaultsThatAreYetToBeSet`, seen to fail.
