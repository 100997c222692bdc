# With TLS the mirror never left a primary that hung while a page was being sent

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** Closing a TLS socket sends a last message, and so waits for the writer that is stuck. That held the one thread that watches all connections.

**Fix.** The driver's sockets get a second to linger, after which Java shuts the output down without that message.

**Test.** `MirrorFaultsTest.aStatementOnAPrimaryThatHangsEndsOnceAnotherAnswers`, with TLS and a statement of 30 MB.
