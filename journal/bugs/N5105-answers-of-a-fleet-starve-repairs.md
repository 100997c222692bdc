# N5105: While a fleet answers its decisions, no repair ends

- **Found by** an outside check of limits, by a model. 30,000 agents answered, 32 at a time, and an unrelated revocation stayed open until they stopped.
- **Cause.** Every order ran a whole step of the coordinator, which filtered and sorted all open repairs many times. Reports are taken one for each request, and so grew ever older. Each directive and report also listed every open repair.
- **Fix.** The orders of a drain share one step (`ControlDesk`), and [a newer report replaces an unread one](../keeping-up-with-reports.md). A step leaves out the repairs that only wait for their turns (`ActiveRepairs`). The open ones travel as runs of ids (`IdRuns`).
  A revocation that is on its way to a partition is not sent again with each later one. The check's revocation is now done in 1 s.
- **A wrong guess.** We took the scans for all of it. Without them ten revocations behind 320 still cost 2.3 times as much as behind 20, and the rest was those repeats. It is now 1.25.
- **What is left.** Each answer is still a repair of its own, and they publish in turn: 12 a second on a crowded machine, against 4. So 30,000 single answers take about 40 minutes, where one order for their group is one repair.
  The stored list of active repairs is still written whole in each batch that changes it, since [its record is frozen](../format-changes.md).
- **Test.** `OrderCostsTest.anOrderCostsNoMoreBehindManyThatWait`.
