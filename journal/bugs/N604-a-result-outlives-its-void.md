# A result stands for a booking that was voided

**Open.**

**Found by** the simulator, in one of 2,000 fresh seeds.

**How it shows.** `./unpick lab simulate --seeds 1 --seed 644896633089` fails `EffectsOutliveDeployments`, in a run whose deployments change kinds of effect.

**Cause.** Not known. It may be that of [N525](N525-late-void-keeps-its-result.md). Nothing has been tried.

**Test.** `SimulationTest.noResultStandsForABookingThatWasVoided`, expected to fail.
