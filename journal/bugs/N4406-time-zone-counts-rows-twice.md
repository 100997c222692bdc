# A session's time zone counted summed rows twice

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** Summed rows had a `timestamptz` in their key, and sessions were in Paris. A total of 200 became 1,200.

**Cause.** A witness pinned only the date style, so each row was known under two keys.

**Fix.** A witness pins every setting that the capture does, if it shows a column whose text depends on one. Keys that 0.7.0 has already listed twice stay so.

**Test.** `WitnessTest.aSummedRowHasOneKeyInEveryTimeZone`.
