# A sound handler that summed over a `HashSet` of rows was barred

**Found by** an outside check of the fixes, by a model.

**How it showed.** Every request failed with "The handler keeps what it has read". The handler timed itself, and looked a price up for each row of the set.

**Cause.** The fix for a cache that is filled before a look-up ran a suspended attempt again, and compared the two partial sets of reads. Rows have identity
hashes, so the two runs began with different rows.

**Fix.** A handler is barred only if 200 more runs all read the same. A cache does, and an order by chance differs within a few. It is not a proof: if nearly
every order gives the same partial reads, a sound handler can still be barred now and then. Comparing with the attempt that finishes would be exact, but the
data may have changed by then.

Rows now also hash by their keys, so a set of them has one order, and the check is exact for it.

**A rare order.** A handler can order its reads by the identity hashes of its own objects. If its first order is rare, and 200 more runs agree, it looks just like a cache: at worst
0.2% of such attempts. It was then barred until its node restarted. Now such a bar names the cells that the later runs left out, and lets that one input run on. If it reads them all, twice, the bar is lifted.
A cache cannot, and it does not matter that the finishing attempt has another time and other values.

**Meanwhile** (K161). The handler's other requests failed until then. They are now refused as `unavailable`, and its calls wait, for at most 30 s. A replay in that moment still fails, and awaits a decision.

**A limit.** They all fail if that action never comes to those cells. Up to its look-up, a cache and a rare order make the very same reads. Letting others run would let a cache's actions go unrecorded.

| Also considered | Why not |
|---|---|
| Finish the suspended run on made-up values | A cache of look-ups would keep them |
| Give the service's objects hashes from a counter for each run | An object that the first run makes once, and keeps, shifts all the others. A first order that never comes again would become common |

**Tests.** `UnorderedReadsTest`. `norIsItWhileThatActionAwaitsItsLookUp` was seen to fail, and `norIfThatActionNeverComesToThoseCells` is expected to.

**Cost.** A few more partial runs of such a handler for each look-up that it waits for.
