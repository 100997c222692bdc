# N2235: Six more ways past what an operator had seen

An outside check of the fixes to approvals, by a model, found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A plan that was read in an outage grew from EUR 3.96 to 39,600, and was applied | It had no draft to quote | It shows its counts so far, and those are compared | `WhatApproversSawTest.aPlanThatWasReadInAnOutageMayNotGrowUnseen` |
| Releasing a refund freed the charge that a later repair had made of it | A release covered every change before it | It covers no other sum of money | `CorrectOnceTest.theReleaseOfAnEarlierRepairFreesNoOtherSum` |
| `repair apply`, run again after `done`, allowed a total that it had never shown | The command forgot a repair that was done | It remembers the total | `ShownPlansTest` |
| After a resume, EUR 10,000 left under `--max EUR=6000` | What lost follow-ups had spent was forgotten | After any loss, whatever an ended repair claims anew needs a new approval | `LateApprovalsTest.whatALostFollowUpHasSpentIsNotSpentAgain` |
| After `revoke --apply`, the second approver alone set the limits | The first one's defaults were still to come | They are set when the second applies | `WhatApproversSawTest.theDefaultsOfAnEarlyApprovalAreTheLowerLimits` |
| An operator's approval still counted after their own stop | A stop that needs two only withheld | It takes that approval back, and an approval that has not seen it is refused | `WhatApproversSawTest.aStopTakesItsAuthorsApprovalBack_andIsNotLiftedUnseen` |

Each of those tests fails with its fix taken out, and the last with either half.

The first fix of the fourth looked only at unsettled repairs among the last thousand, and only if a whole repair was lost. A settled one still sent EUR 90 under a limit of 60, after two answers of `send`
(`LateApprovalsTest.norIsWhatASettledRepairHasSpentSince`, seen to fail). Now the coordinator counts losses, and compares when a claim comes, so nothing is searched.
That costs one approval for each repair that causes more after a resume or a restore.
