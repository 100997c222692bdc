# K408: A sum that cannot be worked out is shown as nothing

**Found** by the simulator, in seed 601931917116, and traced by a model.

**How it showed.** An agent's action had posted money. In mid-repair its partition got a leader with no copy of that release. The repair was `done` and showed no money, though a reversal was due.

**Cause.** `Kinds.amountOf` asked whether all declarations of the kind lack a worth. With no declaration at hand, that is true.

**Fix.** An effect whose kind cannot be found counts as 1 `XXX`, like any worth that cannot be worked out. So no limit in money lets it pass.

**What is left.** The sum is not exact, and stays so once the jar is back. That needs repairs to [wait for a missing release](../seeds-of-0.7.0.md#what-would-shorten-the-tail).

**Test.** `EffectsThroughDeploymentsTest.aSumThatOnlyAMissingReleaseCanWorkOutIsNotShownAsNothing`.
