# N2382: A person's first sign-on can take an agent's name

**Fixed in 0.7.0.** A person's name has a prefix: see [the decision](../people-and-their-sessions.md). The rest of this file tells of 0.6.0.

**Found** by a model that read the sign-on code. The two are then one principal, each with its own role.

**Cause.** The coordinator knows only people's names. An agent's token is made with no word to the cluster, and must work without the coordinator.

**Why it stays.** No fix was built. An agent that has not yet written is unknown. One that has cannot be told from this very person under 0.5.0, which recorded neither subjects nor the roles behind actions. Giving every such name a `/2` would free each person whom 0.5.0 had revoked, and so would a prefix for all people.

**Test.** `WhoIsWhoTest.aPersonGetsNoNameThatAnAgentHas`, expected to fail.
