# Closing a client hung after its first TLS handshake was given up

- **Found by.** A model, when `TlsTest` timed out twice on a very busy machine.
- **How it showed.** `connect` failed, since a cold handshake outlasted its one attempt, and then waited in `close` until the test was interrupted.
- **Cause.** Vert.x's `close` did not end. That the abandoned handshake holds it up is inferred from the stack, and was not reproduced apart.
- **Fix.** The client waits for it for 10 s at most. The tests' clusters get a minute for their first connection.
- **Test.** None shows it on demand.
