# N6101: A fleet on separate machines never finishes starting

- **Found by** a run of the shape `fleet` on six machines of 8 cores, by a model. On one machine the links have no TLS, so it had never shown.
- **How it showed.** All 153 processes answered, and no leader was elected. With the shape's heap of 256 MB they then died of it, one by one. With 768 MB they stayed as they were, on full cores, until we gave up after about two minutes. One machine had 38,500 sockets that their dialers had closed.
- **Cause.** A group's founders ask every node, on one connection each, and each request that fails starts a search for a detour, on more. A handshake costs each side about 10 ms without the optimising compiler, and ran on the links' one thread.
  A dialer gave up after 3 s and dialed again, while the listener still did the arithmetic for the connection that was given up. Each connection also held 128 KB of buffers.
- **Fix.** The wait for a handshake doubles each time that one is given up, while the requests behind it still fail after 3 s. The arithmetic has its own thread, and is skipped once the connection has closed.
  Connections borrow their buffers only while bytes are on their way. A search tries one new detour at a time. The same fleet was then ready in 117 s, of which 30 s made the start cache, with 256 MB. The four changes were not measured apart.
- **Test.** `LinksTest.aPeerThatIsTooBusyToGreetInTimeIsLinkedAllTheSame`, which fails without the longer wait. The buffers have no test of their own.
- **Cost.** A stranger that says nothing keeps its connection for 24 s, and no longer for 5. There can still be only 2,048.
