# Finishing a chain that is too deep

## Problem

A call that exists only in a replay takes no time, so a retry loop would never end. The replay stops such a chain after 32 calls and asks. A review then
made an honest chain of 47, and found that neither `keep` nor `undo` could finish it. The operator had to work out the missing calls and send them as new
requests, at the wrong place in history.

## Options

These were argued, not measured: they differ in what they allow, not in speed.

| Option | Why, or why not |
|---|---|
| A higher limit, or one for each service | Only moves the wall. A position grows by 3 to 10 units a call, so an endless loop would write ever longer keys unasked |
| Offer `replace`, which already passed the check by id | It moves one call at a time. It also pins the input, so a later repair of the parent would not reach the call |
| A decision that resets the depth | Depth is stored in each call. It would then depend on decisions, and change when one is overruled |
| **Stop at fixed depths, and let a decision pass one** | Depth stays a fact about the call, and the engine and the oracle each change in one condition |

The stops are after 32, 64, 128 and 256 calls, so a long chain costs few decisions, and a group of chains takes them together. Beyond that every call stops. That needs no
second kind of doubt and no refusal, and nobody will click a loop to a harmful length.

`run` is stored as a replacement with no input. A new constant would have been plainer, but a node of 0.2.0 could not have read the repair that held it. Such a
node refuses this form when it coordinates, and asks again when it leads the partition.

A `keep` overrules an earlier `run`. If a later repair changes what that call read, it is asked about as too deep again, with its results kept.
