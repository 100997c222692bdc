# K203: A later repair brings a revoked value back

Found in a reading of the manual and the journal, by a model. A script then showed it for a sale over MCP, and N32's for a call that is made again.

**Cause.** An action in doubt keeps a run that depends only on its record, so that the same orders give the same state in any sequence. That run can have a price which an earlier repair had put right. Only outside effects waited for a second approval.

**Fix.** Such a repair publishes nothing, and becomes a plan again (`Relapses`). Its relapses are listed as open decisions. A repair that follows another gets no frontier until it is drafted, so `--apply` cannot slip past.

**A wrong guess.** At first it stayed a plan when its relapses had gone. In an outage a draft can have one that is not final, so a plain reinstatement waited for good. It now goes on by itself.

**Argued, and not built.** Running every action in doubt on the right values would charge the repaired price for an order whose author chose it on the wrong one, before anybody had decided. Nor does it help N32, whose call succeeds only on the revoked price.

**Cost.** The whole repair waits for a person. One that is applied unplanned stores none of its history until it is drafted. Neither was timed.

**Open.** A follow-up or a take-back cannot become a plan, nor can a repair that has published in an outage. Stopping their frontier would hold up every later revocation.

**Tests.** `KeptRunTest.oneThatIsAppliedUnreadPublishesNothingEither_andItsQuestionIsOpen`, and those around it.
