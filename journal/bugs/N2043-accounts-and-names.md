# N2043: An account could have two names, and a name two accounts

**Found** by an outside check of the clients' fixes, by a model. One approved twice, a revocation undid another's work, a renamed agent outlived hers, and a wiki's token gave orders.

**Cause.** The stored name was skipped for `sub`, and never checked for another holder. Any token for `audience` counted as a program's, as did any of an agent.

**Fix.** If any people go by another claim, all sign-ons look their name up, and a taken name gets a number. A program that is no agent must be named by its client. Still open: an ID token that is sent as it is goes by its `sub`, since checking a token cannot wait for the coordinator.

**Test.** `BearerRuleTest`, and `WhoIsWhoTest.anAccountHasOneNameInAllGroups_andANameOneAccount`, whose last assertion is expected to fail.
