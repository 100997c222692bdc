# N6306: An overtaker's refunds left before its last partition had published

**Found by** an outside check of clients' records, by a model, on real nodes with one pause.

**How it showed.** An amendment overtook a large repair, and one of its partitions was paused after its vote. The refund left while the amendment was still `applying`. That partition's part then opened a decision, whose answer moved the money again.

**Cause.** Such an epoch counts as done, so that other repairs go on. Nothing told the outboxes otherwise. And the review went by the absent partition's last report, which had no decision yet.

**Fix.** Outboxes withhold a repair until its last part is published, and the decisions that it has answered count as open meanwhile. A review waits for a partition that owes a part, which joins only once it has published that.

**Cost.** Other repairs' refunds wait for such a partition as for any absent one with a decision: 30 s, or until its return in the services that it can reach.

**Tests.** `OvertakingVoteTest.noneOfItsOutsideEffectsLeavesMeanwhile` and the next. Both were seen to fail.
