# An overloaded source of look-ups

The one run that lost a zone at 2,000 partitions left 67,000 writes unserved, and nobody had reproduced that. The guess from the code was a queue that
feeds itself: a request waits 2 s for a look-up, the source answers oldest first, and the client repeats the request within 64 ms.

`BusySourceTest` shows it on two nodes. Sixteen partitions look one row up, 200 times a second, while its partition's own handlers want all of its thread.
That load is slight, and **1,000 of 1,000 writes were unserved** after the client's 30 s. Whether the run that lost a zone failed in this way is still not known.

| Cause | Change | Shown by |
|---|---|---|
| A leader took one message for each eight commands, whatever they cost. So its commands set how many partitions it could answer | Look-ups have a queue of their own, and up to 64 go in each turn. They no longer stand before directives and repair packets either | `BusySourceTest`: none unserved, with all three changes |
| Once that queue was 2 s long, every answer came too late | Fresh ones go first. One that is 0.5 s old waits until no fresh one does, and at 2 s it is dropped unread | `LookUpQueueTest`: at three times the capacity, each answer is within 0.5 s |
| Each request that had given up came back at once, so the demand was up to fifteen times the new load | The Java client repeats those only as its successes allow: one for five, two for each such retry that succeeds, and 200 a second | `RetriesTest`: of 50,000, about 2,200 go in a second of failure, and the rest within 0.4 s of success |

## Not chosen (argued)

| Option | Against it |
|---|---|
| Drop whatever is 0.5 s old | A leader with long turns would drop half of what it could have answered in time |
| Always the newest first | A reader asks again once a later fetch has been answered, so each that was passed over would come back every 150 ms |
| A deadline in the fetch | It needs two nodes' clocks to agree, and the message to be decoded |
| A budget for each lane | With 2,000 lanes, each has too few retries to notice a crowd |

The Python client has no budget. Each of its threads has one request open, which bounds it.
