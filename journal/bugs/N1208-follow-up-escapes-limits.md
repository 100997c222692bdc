# A follow-up escaped every limit

**Found** by an outside check of orders and outside effects, by a model. A rebooking's fee of EUR 90,000 left under a limit of 10.

**Cause.** Follow-ups had no limits.

**Fix.** Each is charged to the approval that caused it, through [permits](N1205-stop-sends-withheld-effects.md).

**Test.** `PermitsTest.aFollowUpIsChargedToTheApprovalThatCausedIt`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
