# K408: A sum that cannot be worked out is shown as nothing

**Found** by the simulator, in seed 601931917116, and traced by a model.

**How it showed.** An agent's action had posted money. In mid-repair its partition got a leader with no copy of that release. The repair was `done` and showed no money, though a reversal was due.

**Cause.** `Kinds.amountOf` asked whether all declarations of the kind lack a worth. With no declaration at hand, that is true.

**Fix.** An effect whose kind cannot be found counts as 1 `XXX`, like any worth that cannot be worked out. So no limit in money lets it pass.

**Once the release comes.** A node fetches what it lacks from the others, so that is mostly a matter of seconds. But the plan kept its `XXX`, and no `--max` could approve it.
An epoch now stores the releases that its sums lacked, and counts all its drafts again when one has come.

**What is left.** An action that is published before then stays unknown in that repair's sum. [Waiting for the release](../seeds-of-0.7.0.md#what-would-shorten-the-tail) would hold the repair's values for ever if no node has it, for the sake of a figure. No money leaves meanwhile, since the effect awaits `kind-missing`.

**Test.** `EffectsThroughDeploymentsTest.aSumThatOnlyAMissingReleaseCanWorkOutIsNotShownAsNothing_andIsExactOnceThatComes`, whose second half was seen to fail too. `aFinishedRepairsSumIsExactTooOnceItsMissingReleaseComes` shows what is left, and is expected to fail.
