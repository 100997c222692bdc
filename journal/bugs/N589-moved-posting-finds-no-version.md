# A posting that had moved to a younger action could not be reversed

**Found by** [the simulator](../changing-kinds.md), once its deployments changed kinds.

**How it showed.** `compensation-threw`, though an earlier release had taken the posting.

**Cause.** [The fix for retired versions](N210-posting-after-its-version-left.md) looked back only to the time of the entry's own action.

**Fix.** A reversal may run a version of any release.

**Test.** `EffectsThroughDeploymentsTest.aPostingThatHasMovedToAYoungerActionIsStillReversedByItsVersion`.
