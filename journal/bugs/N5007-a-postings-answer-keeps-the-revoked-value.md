# A posting's answer kept the revoked value, unasked

**Found by** an outside check of the core, by a model.

**How it showed.** A ledger converted a sale at a spoilt rate, and the shop's result handler charged the 9,000 that it answered. The repair put the ledger right, and left the shop and the charge. `verify` agreed.

**Cause.** A result's action has the answer as its input, and cites nothing. A posting's new answer reached only those who had cited it.

**Fix.** The posting awaits an `answer-changed` decision if a member differs that a result handler of its sender takes (`TakenAnswers`). Its replay counts meanwhile. The question shows in the plan, and covers postings of earlier releases.
A person amends the result's action, and keeps the posting. Each later change of the answer is asked about too ([N5503](N5503-an-old-keep-covers-a-postings-answer.md), [N5506](N5506-a-question-vanishes-after-its-advice-was-taken.md)).

| Also considered, and not built | Why not |
|---|---|
| A follow-up gives the result's action the new answer, as after a rebooking | It is the better end, and needs no person. But the ledger knows neither that action nor whether the sender still has this answer. That takes a stored message to the sender's outbox, with its payer, and rules for stops and losses |
| The result's action cites the answer | Earlier history has no such citation, and each rebooking would have to replace it |

**Cost.** The ledger cannot tell a reversal, or a posting that has since been reversed, from one whose answer stands. Those are asked about needlessly if their answers change.

**Test.** `PostingAnswerTest`, of which two were seen to fail.
