# N6402: Large calls to a service that was down killed its callers' nodes when it returned

- **Found by** an outside check of limits, by a model. Two services had 48 partitions each, and 3,000 calls of 250,000 characters waited.
- **Cause.** The fix of [N4503](N4503-returning-service-kills-its-callers.md) let each peer always have one packet, and a packet is as large as its largest call. So a node had its leaders times their peers times that size on its way, and read and sent all of it again every 150 ms.
- **Fix.** Packets of over 16 KiB that exceed their peers' shares take turns in a second budget of the same size. A turn ends with the acknowledgement, or after 150 ms. A silent peer gets a large packet ever more rarely, down to once in 2.4 s, so it keeps few turns from the others.
- **Cost.** After an outage, a pair of partitions whose first waiting call is that large can take up to 2.4 s longer to go on. Small packets go as before.
- **Test.** `core.link.LinksTest.largePacketsTakeTurnsWithinThatMemory_andSilentPeersKeepNoOtherWaiting`, seen to fail.
