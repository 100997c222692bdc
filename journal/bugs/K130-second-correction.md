# Several decisions together lead to a second correction

**Found** by a reading of the journal, by a model. It is still open, and no fix was tried.

**Cause.** `DependentSearch` follows a guard only if one add could flip it. Adding up the adds in doubt would mend this case, but on a busy stock counter it may hold most of a repair's corrections. That needs measuring first.

**Test.** `OpenEffectBugsTest.decisionsThatFlipAGuardTogetherLeadToOneCorrection`, expected to fail.
