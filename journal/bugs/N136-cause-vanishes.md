# Listing decisions failed the leader once a deployment had brought a compensation

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** Each listing threw on the partition's thread.

**Cause.** `no-compensation` and `kind-missing` are worked out and not stored, and nothing looked at waiting effects after a deployment.

**Fix.** Each new leader and each activation sweeps them, and those that can go on do. Until then they show their old cause.

**Test.** `EffectsThroughDeploymentsTest.aCompensationThatALaterReleaseDeclaresAnswersTheQuestion`.
