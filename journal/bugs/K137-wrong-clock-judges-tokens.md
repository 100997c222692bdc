# K137: A node with a wrong clock judged tokens by it

**Found** by a model that read the journal. One that was behind took expired tokens, and one that was ahead called good ones expired.

**Cause.** It compared only its own time with its machine's.

**Fix.** A link's handshake already has the peer's time. If most nodes' clocks are over 30 s to one side, and judge a token otherwise, the answer is `unavailable`, and the client goes elsewhere.

**Test.** `PeerClocksTest`, and `TokensTest.aNodeThatMostOthersOutvoteJudgesNoTokenByItsOwnClock`. The second fails with the fix taken out.

**Limit.** A node that reaches fewer than two others, or whose mistake most share, has no way to know.
