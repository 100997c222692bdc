# An order that was refused still sent some of its effects

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** One of two ids had been answered. The order got 409, and the other payment went out.

**Cause.** Each partition checked only its own share.

**Fix.** Every share is checked first (`OutboxCommand.Check`).

**Test.** `PostingsTest.anOrderThatOnePartitionRefusesSettlesNothingInAnother`.

**The race after the check.** A colleague could still answer one effect between the check and the order, which then got 409 though other partitions had acted. Claims taken at the check were considered and dropped: a repair or a
receiver's late report changes a question too, and neither can be made to wait for a node that may have died. So the answer now tells the truth instead. It is refused only if nothing was settled. Otherwise it has the count, the rest in `remaining`,
and the `refusal`, also on a retry. The command line then fails, and says so. `PostingsTest.anOrderThatAColleagueOvertakesAfterItsCheckSaysWhatItHasSettled` shows that. That such an order is not all or nothing stays a known issue, in the same test.

**Tried.** Claims were then built: a check held its effects for ten seconds against other orders. The colleague was refused, and the order was whole. But an order that one partition refused left its claims in the others, so the operator's
corrected order was refused too. And an order that was delayed for eleven seconds was carried out in part as before. That was not landed. To be atomic, an order needs a commit record in the coordinator, and repairs and receivers' reports
would have to wait for it. Each effect that such an order settles was settled as its author said, on the question that the author saw.
