# Most ways to approve set no limit

**Found** by a reading of the manual and the journal, by a model. The API set none, and nothing set one in money.

**Cause.** The command line and the console each chose a count by themselves.

**Fix.** `AskedLimits` sets both from the draft. A follow-up that moves money which the plan did not show now waits.

**Test.** `PermitsTest.anApprovalThatNamesNoLimitHasOneInProportionToItsPlan_whichAnotherRenews`.

**Approvals before the draft.** `revoke --apply`, a reinstatement, a decision and a reopening get the same defaults when their repair ends (`UnreadChangesTest`). So a result that pays EUR 9,000 after a plan of EUR 1 waits.
Two other rules were argued. Allowing such an order only twenty effects would stop nearly every one. Setting the limits when the frontier passes the approval would leave out the backlog of live work, and so ask by chance.

An approval that names no draft now counts for the draft that there is when it arrives. It is not refused: like `--apply`, it says that its author takes the plan unread.

**Why no default bounds such an order's own plan.** A limit that comes from that plan admits it, whatever its size. One that does not is a constant in somebody's currency, which Unpick cannot know. A cluster names it in `secondApproval`, and that does bound these orders.
The one constant that needs no knowledge is 0. With it `--apply` would approve no payment, and every program that follows the released manual would wait for good. That was argued, and not built.
