# Listings in an outage

With one partition down, `decision list` and `activity` failed after 32 s, and `repair apply --no-wait` never saved its approval.
A node looked for the leader for 3 s, refused the whole listing, and the client retried. The approval waited for a whole plan, only to choose its default limit.

## How a part is marked

| Option | Why not |
|---|---|
| 200, with a `missing` member or header | Every existing program would take a part for the whole. Three listings are bare arrays |
| The same, on request | By default a caller would still learn nothing |
| **503, with the part inside the problem** | Chosen. Programs that retry go on doing so, MCP needs no code of its own, and only the command line and the console unwrap it |

Exports, the audit report and the checks behind an order still need every partition. An order about a group asks only the partitions that its `seen` names.

## How long to wait

A page asks partitions in turn, so a timeout for each would cost 16 s for a service of 16. Probing all groups first would wake idle ones for
every page. So a request probes all groups only once one query is 200 ms late. After a further second a group counts as silent, unless its leader's node
was heard from in the last two seconds: a busy cluster should not give partial listings.

On three local nodes, ten listings took from 0.03 to 1.9 s just after one was paused or killed. That was a busy machine, and each ran once.
With 24 nodes under load on three cores, where live writes already had a p99 of seconds, the listing of principals took from 1.8 to 15 s.

The command line gives a plan two more seconds before it shows it as incomplete, so that an election does not change a script's exit code.

## Checking the wait on a busy machine

`lab faults` first cut each try off after 3 s. On that overloaded machine it failed, and was given 30 s, which checks nothing of the wait.
The slow part there was not the outage: that listing samples each running partition six times.

So a second listing, over an empty range, is now timed in ticks. A tick is 100 ms, or as long as the same node needs to query every running partition once, whichever is longer.
The listing gets 20. That is 2 s where the machine keeps up. Where it does not, six rounds of queries and 1.2 s of waiting still fit, and a stall of any length costs one tick.
As at first, it may try again for 30 s, since the proxies reset connections. `listing-waits-too-long` plants a wait of 2.7 s, which the first check would have passed.

The price is that a saturated machine shows little. With 24 nodes on three cores a tick took 0.4 s or more, and that fault passed in 7 and 10 ticks.
So `PromptLeadersTest` holds the wait itself, on a clock that moves only while the request waits. That fault is now planted against it, and the ticks stay as a check of the whole path.
