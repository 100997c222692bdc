# N4114: An effect's status went from `undone` to `compensated`

**Fixed:** a change back stays open while it is unknown what the receiver holds. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A partition lost an amendment whose payment had left. The amendment was reopened while the redo was withheld. That showed the payment as `undone`, though the provider still held the amended sum.

**Cause.** `Listings.dropIfChangedBack` ended the line because the record already had the right payment. After a loss that record is in doubt.

**Test.** `StatementsTest.aChangeBackIsNotUndoneWhileTheReceiverMayHoldWhatALostRepairSent`.
