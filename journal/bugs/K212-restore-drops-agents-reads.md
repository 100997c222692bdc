# K212: After a restore, MCP agents wrote without their earlier reads

**Found** by a model that read the manual. An agent's copy of a revoked price stood, with no decision.

**Cause.** A task that had lost reads looked whole.

**Fix.** Each task gets a gap at its first use after a restore. So does each unknown task for 24 hours, since it may have been lost whole.

**Test.** `ReadSetsTest.aRestoreLeavesOneGapInEveryTask_alsoInOneThatItHasLostWhole`.

**Cost.** For that day, the first write of each new task is refused once.
