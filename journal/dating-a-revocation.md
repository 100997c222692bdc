# Dating a revocation

A revocation with an end or a filter also cancels what [slips in after the order](revocation-log.md). "After" compares the order's date with
the request's, and they come from two clocks. If the partition's is ahead, sound work that was acknowledged before the order is undone.

The [first fix](outside-check.md#what-it-found) asked each partition for its last date. A review of it found four ways to the same wrong answer:

- A partition does not answer in half a second, as in any failover.
- A plain order had already blocked the agent. Slips count from that order, which asked nobody.
- A plain order's `since` is itself ahead of the coordinator's clock, as when it is copied from an action on the fast partition. Work between the two
  was cancelled as a slip.
- Clocks were a day ahead, and have been set since. All that the agent did meanwhile is dated after any order of that day.

| Option (argued) | |
|---|---|
| Wait for every partition | A block would wait for an outage. |
| Each partition sets its own cut when it learns of the order | It needs the order's age, and the actions may have been dated by an earlier leader with another clock. |
| Reports carry each partition's time | A leader that is cut off from its first moment never reports. |
| Partitions date by the coordinator's clock | One wrong clock would misdate all services. |
| Every node tells the coordinator's nodes its time, each second | Chosen (`FastestClock`). Any node may come to lead, so the bound is known before it is needed. Every order is dated by it, with no waiting. |

A reading is never too high, since delay only lowers it, so good clocks move no date. It is too low by the fastest of the last ten trips, which is less than
an acknowledgement and an order take together. A node that is catching up with its system clock adds what it will gain in a minute.
A coordinator's node that restarts gets the silent nodes' readings from its fellows. The partitions are still asked, since an answer is exact.

Dating the order tomorrow would mend the fourth, and let a day's slips stand. So an order also notes the last reported position of each partition that is past its date
(`priorClocks`), which normally none is. What had been reported before the order is no slip, whatever its date. The simulator's check on slips had demanded that such work be
undone. It now lets it stand, but only if it was truly committed before the order.

**What no design can know.** A partition that reaches nobody cannot tell whether a write came just before the order or just after. Within the clocks' difference one
of the two errors has to be chosen. The write now stands, because a wider revocation can still take it, and promise 2 forbids the other error.
A node that none of the coordinator's nodes has heard since they all started has an unknown clock, and is taken to have theirs.

**Why the checks missed it.** The oracle and the simulator take the order's date from the record. `GroupsTest` now kills a node whose clock is ahead,
and `SelectiveRevocationTest` blocks plainly first.
