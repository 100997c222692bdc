# A session stops citing values that it has read again, past 256 receipts

**Open.** It is what is left of [N128](N128-reread-drops-citation.md) after [N223](N223-session-stops-at-256-reads.md).

**How it shows.** A session reads over 256 different values of one row, and a later write rests on an early one but the first. A repair of that value asks nothing.

**Why no client can mend it.** An action holds 256 receipts, and the session cannot know which values a write rests on. It can refuse the write, which was N223 and stopped
sound loops, or leave some out. Citing them in an extra action would put the question on that action, and not on the write. What would mend it is a citation of a row
over a range of time, which is a new kind of stored read.

**What was done.** Both clients now log a warning, as the command line did.

**Test.** `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow`, which is expected to fail.
