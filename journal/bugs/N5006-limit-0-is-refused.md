# `apply --limit 0`, which a refusal advises, was refused

**Found by** an outside check of the core, by a model.

**How it showed.** An order about a call that only a plan makes is refused, with the advice to apply the plan with `--limit 0`. That was refused too, unless the plan had no outside effects.

**Cause.** A named limit below the plan's count is taken for a mistake. The tests gave a limit of 0 only before there was a draft.

**Fix.** A limit of 0 is taken: the values are published, and the effects withheld. Any other limit below the count is still refused.

**Test.** `WithholdingTest`, seen to fail.
