# A refund that was left went out if `replaces-left` was still open

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** After `leave` on a refused refund, two repairs sent the refund and the right payment unasked.

**Cause.** Until `replaces-left` is answered, the word is in a flag of its own, which a repair cleared without a trace.

**Fix.** `Entry.isLeftAlone` covers that flag too, as in [N427](N427-left-refund-goes-out-if-late.md).

**Test.** `LeftRefundsTest.notIfARepairComesWhileTheRightPaymentIsAskedAbout`.
