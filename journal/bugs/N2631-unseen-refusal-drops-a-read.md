# A refusal that the caller never saw dropped a wrong read

- **Found by:** An outside check of the clients, by a model.
- **How it showed:** A session with 256 reads, the first a wrong quote, ran more queries after the repair and quoted that item again. Its write of the wrong quote was then saved, with no refusal and no decision. In Java, in Python and on the command line.
- **Cause:** A refused bundle marked its stale reads at once. A query is sent all the same, so nobody heard of it, and the next read of that source dropped the marked one. Expiry marked in the same way, as did a refusal that came after a Java caller had ended its future.
- **Fix:** Reads are marked only where `stale-receipt` is handed to the caller. Java still takes a refused bundle apart at once, so that reading again can reach a member that is marked.
- **Test:** `NoReadIsLostTest.aStaleBundleThatAQueryHasMetIsNoRefusal`, which MCP already passed, `SessionTest.aRefusalThatComesAfterItsCallerGaveUpDropsNoRead`, and the tests of expiry in `CitationsTest` and `test_client.py`.
- **Not changed:** On the command line, reading again replaces a read that is over 23 hours old with no refusal, as its manual says.
- **Cost:** Until a write is refused, each query of such a session first tries its bundle in vain.
