# A session stopped citing values that it had read again, past 256 receipts

**Found** by reading. It was what was left of [N128](N128-reread-drops-citation.md) after [N223](N223-session-stops-at-256-reads.md).

**How it showed.** A session read over 256 different values of one row, and a later write rested on an early one. A repair of that value asked nothing.

**Cause.** An action holds 256 receipts, and the session cannot know which values a write rests on. It left the oldest out, with a warning.

**Fix.** The session has the oldest recorded in an action of their own (`cite`), and cites that action's answer. We had dismissed this, since the question would land on the extra action.
It does not if that action is replayed like a query: its answer says how many of its reads are wrong, and a changed answer already asks whoever cited it. Bundles can be bundled, so any number fits.
Stale receipts, reinstatements and `why` needed nothing new.

**Dropped.** A citation of a row over a range of time is a new kind of stored read, for the index, the notices and the judge.

**Tests.** `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow`, `CitationsTest`, and Python's `test_a_session_cites_each_of_many_reads_of_a_changing_row`.

**Costs.** One more action for about 128 reads, in sessions that pass the limit. Bundled reads lose what is declared independent, and last as long as the latest among them, so a repair may ask more.
A session keeps up to 32 MiB of receipts between writes, where it kept 4. Past that, and with 256 different rows of which one was read again, its write is refused. The oracle and the simulator know no bundles.
The command line is as it was: it cites its user's latest 256 reads, and says so at the write that leaves one out.
