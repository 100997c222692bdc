# Deep chains of replay-only calls log more than linear work

**Found.** The simulator's `WorkIsLinear`, on about one seed in 19,000.

**Cause.** The log bytes of seven failing seeds were summed by table. No table stood out: the listing, the blocks, the queue, the postings,
the segments and the packets all grew alike. Each holds positions, and a replay-only call's position holds its whole path.

**Fix.** None. Positions are actions' ids, and those that were issued must stay. Seeds 155255344361 and 155255346448 now pass, but not
through anything aimed at them, and those seven still fail. The limit on depth bounds the cost.

**Test.** `WorkIsLinearTest`, which is expected to fail.
