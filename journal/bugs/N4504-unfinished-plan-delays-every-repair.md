# N4504: Amendments that were cut short make every later repair wait

**Found** by an outside check of the limits, by a model, on real nodes with no load or fault.

**How it showed.** One part of a file of amendments was sent, and never the last. Five small revocations then took 1, 10, 20, 40 and over 60 s.

**Cause.** Plans get a turn between repairs, until they are ready, and a turn that runs out doubles the next. An incomplete plan is never ready.
For the same reason it never gave up its place among the eight that are drafted, so eight of them kept every other plan from being drafted.

**Fix.** An incomplete plan gets no turn, and is drafted only while a place is free.

**Test.** `PlansBesideRepairsTest.amendmentsThatWereCutShortHoldUpNoRepairAndNoPlan`.
