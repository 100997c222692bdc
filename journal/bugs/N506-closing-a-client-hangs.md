# Closing a client hung after a TLS handshake was given up

- **Found by.** A model, when `TlsTest` timed out twice on a very busy machine.
- **How it showed.** `connect` failed, since a cold handshake outlasted its one attempt, and then waited in `close` until the test was interrupted. A paused node with TLS does the same every time.
- **Cause.** Vert.x 5.2.3 never finishes closing while one pool is making two connections, one of them for a request that has timed out. A request and the probe of its node are such a pair. With either alone it closes in under 0.2 s.
- **Fix.** After 2 s the client ends the event loops itself, which closes their sockets. A node closes in the same way, since its roll call has the same timeouts. That a node could hang so is inferred, and was not shown.
- **What failed.** The first fix only stopped waiting after 10 s. Each such command took that long to exit, and a program kept the threads.
- **Test.** `ClosingTest`, which fails with the first fix.
- **Costs.** Such a close takes 2 s, and leaves Vert.x's idle watchdog thread behind. The tests' clusters get a minute for their first connection.
