# K170: Three small faults at the edges

**Found** by a model that read the journal. A broken TLS handshake made an effect unknown, a tool's name could have 132 characters, and MCP batches are refused.

**Cause.** The first had been mended by K20. A name joined two others, each with its own limit.

**Fix.** A name of over 128 characters ends in a digest. Batches stay refused, with a clear error, as the manual says: only one superseded revision has them.

**Test.** `ToolTest`, and `HttpConnectionsTest.aHandshakeThatBreaksOffMeansThatNoRequestLeft`.
