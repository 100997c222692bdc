# Effects whose receiver hung held up other kinds

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** Sound effects waited up to 31 s behind retries.

**Cause.** Retries were bounded for each partition, and the node had 64 permits for all kinds and partitions.

**Fix.** Each kind has its own permits on an HTTP connector. On any connector, retries take at most a quarter of them.

**Test.** `HttpConnectionsTest.requestsThatHangHoldUpNoOtherKind_andRetriesNoFirstAttempt`.

**Cost.** After an outage, a node retries 16 requests of a kind at a time, or 4 mails.
