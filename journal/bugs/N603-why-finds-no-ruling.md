# `why` finds no ruling behind an action of a repair

**Open.**

**Found by** the simulator, in one of 2,000 fresh seeds.

**How it shows.** `./unpick lab simulate --seeds 1 --seed 644896632052` fails `ReportsAreExact`: no ruling explains an action of the third repair.

**Cause.** Not known. Nothing has been tried.

**Test.** `SimulationTest.whyLeadsFromEveryActionOfARepairToARuling`, expected to fail.
