# Asking a handler again did not mend a session after a stale receipt

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** Each answer was filed under its own action, so no later one replaced it.

**Fix.** An answer is filed under its request, as a read is, and follows the same rules.

**Tests.** `SessionTest.askingAgainAfterAStaleReceiptReplacesTheAnswer`, and Python's test of that name.

**Cost.** Past 256 receipts, the oldest answers to a repeated call are [bundled](N562-session-drops-old-rereads.md). Before, the write was refused.
