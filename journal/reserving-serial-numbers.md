# Reserving serial numbers

## The problem

A leader that is cut off goes on issuing numbers, and so does its successor, from the same count. A resume from the first commits its tail. So two bills had one number, and `history-lost` could only
[list it](resuming-from-a-replaced-leader.md#the-tail-is-always-in-doubt). The successor must leave out all that its predecessor may issue. The question is how to keep that gap small.

## Options

All but the last were only argued.

| Option | |
|---|---|
| Every new leader skips a fixed count | Nothing bounds a tail well, so it would be about a million, in every sequence, at every restart |
| A cache of 32, as PostgreSQL has | A sequence of ten invoices a day would have a gap after each restart, and a busy one would wait for a commit every 32 numbers |
| Numbers past a ceiling come from a class of the term, as positions do | The ordinary ones would need a class too, and would never be dense |
| Hold back the batch until a reservation before it has committed | Every write of the partition waits, and the open batch has no bound meanwhile |
| **A committed ceiling for each sequence, which follows its use** | Chosen |

A leader issues only up to a ceiling that it knows to be committed (`SerialReserve`), and the next goes on from there. An action that finds no number raises the ceiling by what it needs, waits for that commit
as it would for a look-up, and runs again. A replay's key waits likewise. A sequence in use keeps its ceiling ahead by what it issued in the last one to two seconds. One that is unused for a second or two gives the rest back.

## Names that move

The first version never served a handler that numbers an order's lines in `"lines/" + id("order")`. Each run has another id, and so asks for another sequence. One that names it by a serial number got one action through for each commit.
That was found by reading, and `MovingSequencesTest` then showed it.

Now a run that has waited, and again meets a sequence that has not begun, sets its numbers aside in all such sequences. If the leader changes while that stands, every new sequence starts so much higher from then on.
Letting such a run through unreserved would keep them starting at 1, but a name that comes from the time or a field can be the same under both leaders.

## What it costs

- A quiet sequence has no gap at a failover. Each of its actions runs twice and takes two commits, and a later request can pass it meanwhile.
- A busy one waits only while it picks up speed. In `SerialsTest`, under 100 of 5,000 actions did. A failover leaves a gap of up to two seconds' numbers.
- A replay outruns that pace, and waited for commit after commit: `ScenarioWorkTest`'s `exchange` took 13 rounds, not 9. One that has to wait now sets aside eight times the recent use, and it takes 12. A least amount might save more, but would leave gaps in quiet sequences.
- A batch no longer lists its numbers.

## Checks

`ReplacedLeaderTest.theyIssueNoSerialNumberTwice` failed in all four cases before. The simulator's `NoNumberIsIssuedTwice` remembers every number that was ever committed, live or in a replay, through all losses.
