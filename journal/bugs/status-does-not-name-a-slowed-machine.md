# `status` did not name a machine that kept some of its leaders

- **Found by** a second reading of [replaced tests](../replaced-tests.md), by a model.
- **Cause.** A replica's problem both named the trouble and made its leader leave. When a slow node began to [keep a share](../leaders-settle.md), it had none unless it could lead nothing.
- **Fix.** The node's own trouble names pauses and steal, and a replica's problem only moves leaders. Steal stays named until it is under 25%.
- **Also put back.** Steal of over 40% counts up to a quarter idle. Steal excuses only as much of a node's pauses as it can account for. A leader on a node that is too slow leaves a round sooner, since that verdict has already taken two. None of this was run on virtual machines.
- **Still narrower than 0.7.0.** Such a machine gives up a part of its leaders and not all, and steal of 52% is noticed after seven seconds and not four. Both keep leaders from moving to and fro.
- **Tests.** `PacesTest`, `BalancerTest` and `LeadersSettleTest`, with 15 cases seen to fail.
