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

**Dates cannot show that a request came before the order.** The next design gave an order a second date, by the slowest clock, and asked about what lay between.
It trusted clocks within a second of each other, or else every busy agent would have raised questions. And it knew a clock only as it was last heard, though a machine may reboot with another.

Now each partition's answer to the order is a position, its *cut*. The answer comes between the operator's sending and the reply, so all that is above it may be undone, and
nothing below it is. No clock is compared. For a partition that does not answer, the last reported position takes that place, and what is above it is asked about, unless the fastest clock
shows it to be later. The coordinator stores those positions every 5 s (`Moments`). A new leader would otherwise have to ask about all of a silent partition's history.

| Also considered (argued) | |
|---|---|
| Delay the reply until the slowest clock has passed the order's date | No questions, but it still rests on clocks that were heard earlier. |
| Have the question raise each partition's dates to the order's | Nothing to store, but one fast clock would misdate all services. |
| Ask about all that a silent partition had not reported | No clock at all. But a revoked agent's real slips would stand until somebody answers, at every outage. |

**What that left.** A request at a silent partition that was dated after every clock heard was undone. `OrderDates` checked that when the partition was back, and a faster clock turned it into a question.
It was still earlier work if a majority of that group restarted with a faster clock, took the request, restarted with a right one, and reached none of the coordinator's nodes in all that time.

**Why the checks missed it.** The oracle takes the order's date from the record, and so did the simulator. `SlipsAreToldFromEarlierWork` now holds it to the true order of events. `GroupsTest` now kills a node whose clock is ahead,
and `SelectiveRevocationTest` blocks plainly first.

## No clock decides

That last case undid sound work, unasked, and leaves the same record as a real slip. So 0.5.0 takes the option that was rejected above: all that a silent partition
had not reported is asked about. Three designs with clocks had each left a smaller hole, and each had needed more code.

The price is that a real slip there stands until somebody answers. It is paid only by a revocation with a start, an end or a filter, only for requests outside those, and only in an outage.
A partition that has never reported is asked about from its start, where it was from ten minutes before the order.

| Stored by an earlier release | Now |
|---|---|
| A revocation in force, or being published | Keeps its date. To drop it would change what is undone with no repair. |
| A plan with a date and a silent partition | Loses the date, and is drafted again. |
| A block from before positions were noted | A later narrowed revocation asks about the requests from ten minutes before it. |

`RevokedAgentsAreBlocked` had called a request a slip by its date, and demanded its undoing unless clocks jumped. It now goes by the true order of events and by the partitions' answers, and accepts a
question only where there was no answer.
