# An order that was refused still sent some of its effects

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** One of two ids had been answered. The order got 409, and the other payment went out.

**Cause.** Each partition checked only its own share.

**Fix.** Every share is checked first (`OutboxCommand.Check`).

**Test.** `PostingsTest.anOrderThatOnePartitionRefusesSettlesNothingInAnother`.

**Left.** Two orders within the same few milliseconds can still both pass the check.
