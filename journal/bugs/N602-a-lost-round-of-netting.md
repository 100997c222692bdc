# A partition that lost its part of a round of netting waited for good

**Found by** reading the code for [N151](N151-a-partition-loses-a-repair.md), by a model.

**How it showed.** A repair moved a booking from one partition to another, and one of them was resumed to the middle of that. It waited for messages that it
had once taken, or voided the booking that its peer had taken over.

**Cause.** The outbox's link passed over lost packets, but the rounds that they belonged to went on.

**Fix.** The service's partitions [give those rounds up](../going-back-in-time.md#repairs), and ask about the effects that are not right yet.

**Test.** `LostMoveTest.aPartitionThatLosesItsPartOfAMoveAsksOrGetsItRight_andLaterMovesWork`.
