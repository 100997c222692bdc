# The benchmark harness

## Traffic as a function of time

The night has to be played twice over: as history, on a simulated clock and many threads, and live,
on a fixed schedule. At a hundred times the damage, a list of its requests would not fit in memory. So
a schedule has no state: an item's content comes from a hash of the seed and its number, and any thread
can ask for any window. The price is that a step cannot see an earlier step's answer. Staff who lift
a hold guess from the order's value whether there is one, and a few such requests are rejected: about
80 in a night, reported as `history_refusals`.

Ordinary traffic avoids the bad zone and the night's customers. Otherwise the closure would grow with
the history, and `old` would compare two different repairs.

## Loading history

History runs through the real machines and stores in rounds. The clock stands still within a round, so
no message or attempt times out, and jumps between rounds. A profile of the loading threads showed
nothing but the engine and the store.

At first mail and bookings went through the real connectors to the stand-ins' processes. Writing
straight into their logs cut the load of the bare night from 16.3 s (ed4ba0d) to 7.6–9.0 s (a96a0d4).
The demo keeps the sockets.

The load is bound by the engine on the busiest partitions: each of the carrier's two takes a sixth of all the loading threads' time, and no
method has more than 7% of it. The harness's own threads use 5%. So there was nothing to win in the loader, and a history is now loaded once and
saved (`--saved-history`).

## Where fan-out's check went

`fan-out` seemed to have a check that never ended. The oracle was not the cause. After the repair, the harness read the whole listing of 2.2 million actions, a page
at a time, which took 140 s on a busy machine, only to find again the few thousand lines that it had seen during the repair. It now reads each partition's listing
until those have turned up, which counts the same regressions.

That most of its readers sat in one partition came from running it on `--shape compact`. On the default shape they spread over ten partitions, none with
more than an eighth. The counter's 200,000 actions are on one row, as the scenario intends.

## A check that ran out of memory

The true night's check replays 541 million actions in 534 s, in under 9 GB of live heap. At `--scale 100` it is the closure that is large, and the check
holds every outside effect, some 10 million, and the past of every cited row. It had 29 GB live when another benchmark started beside it, and the kernel killed it.
The acknowledgements were only in its memory, so the run cannot be checked whole. The oracle alone, run on its stores afterwards, took six minutes and about 15 GB, and found nothing.
The effects should be compared in sorted batches, or on disk.

## The size of the damage

15,000 orders of six lines give the 90,000 lines. The first count of wrong emails was 12,861, because
it missed the tracking mails, which change only in follow-up repairs, after the carrier has rebooked.
Counting those, and billing 86.5% of the orders before dawn, four runs had 13,935 to 13,995. There are
12 groups of decisions. In the fleet there are over 100, since a group belongs to one service.

## What the checks found

- **A mail sent twice.** The SMTP connector read a pooled connection's state after handing it back, so
  under load a delivered mail looked like a stale connection and was sent again. The first two runs
  with the full damage passed by luck at ed4ba0d; a later one there had `duplicate_effects` 1. Fixed in
  50431dc.
- **Fences while far behind.** The first night took 622 fences on a crowded machine, and 117 on a
  quiet one, although live traffic was not what held the frontier. After 50e2c5b it took 12 or 13.
- **Repairs that did not end.** On a crowded machine, `hot-row` drafted no faster than its 5,000 live
  writes a second, and `chain` ran 235 executions for each action while its frontier moved 25 hops a
  second. Runs now have `--give-up-after`.

## A check that knew only the last repair

The first whole run of `lab bench operator` reported 949 wrong outside effects. Its bulk undo is a second repair, which takes back some
discounts and so corrects some invoices again. The mail log of the one that we traced showed £269.46, then £212.98, then £213.48, each right
when it was sent, but the check compared every correction with the final state alone. After a decision it now also knows what stood after each earlier repair, as
the fault runs do. Those earlier states come from the engine's revisions, and the final one from the oracle.
A review found what that lets through, in runs with a decision and in fault runs: a wrong correction that a later one puts right, corrections
that go back to an earlier state, and a false withdrawal that is followed by a resend. [All three are now caught](fault-checks.md#what-a-receiver-was-told-on-the-way).
