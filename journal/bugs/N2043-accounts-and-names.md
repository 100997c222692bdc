# N2043: An account could have two names, and a name two accounts

**Found** by an outside check of the clients' fixes, by a model. One approved twice, a revocation undid another's work, a renamed agent outlived hers, and a wiki's token gave orders.

**Cause.** The stored name was skipped for `sub`, and never checked for another holder. Any token for `audience` counted as a program's, as did any of an agent.

**Fix.** If any people go by another claim, all sign-ons look their name up, and a taken name gets a number. No person may then send the provider's token as the bearer, since checking a token cannot wait for the coordinator. A program that is no agent must be named by its client.

**Tests.** `BearerRuleTest`, and `WhoIsWhoTest.anAccountHasOneNameInAllGroups_andANameOneAccount`.

**Limit.** An agent's token goes by its own claim. So an account that is moved from a group of people to one of agents gets another name, under which it can approve nothing.
