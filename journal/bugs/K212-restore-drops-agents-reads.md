# K212: After a restore, MCP agents wrote without their earlier reads

**Found** by a model that read the manual. An agent's copy of a revoked price stood, with no decision.

**Cause.** A task that had lost reads looked whole.

**Fix.** Each task gets a gap at its first use after a restore. So does each unknown task for 30 days, since it may have been lost whole. That is as long as an idle task keeps its gap. A first fix had 24 hours, which missed a conversation that rested for longer.

**Test.** `ReadSetsTest.aRestoreLeavesOneGapInEveryTask_alsoInOneThatItHasLostWhole`. It fails with the fix taken out.

**Cost.** For that month, the first write of each new task is refused once.
