# N1504: Another application's token was an operator's

**Fixed in 0.7.0.** An agent's token from another client needs `oidc.audience` too: see [the decision](../people-and-their-sessions.md). The rest of this file tells of 0.6.0.

**Found** by an outside check of sign-on, by a model. A wiki's access token ordered and applied a revocation.

**Cause.** Any token with the client's id among its audiences counted.

**Fix.** `BearerRule`: it must be addressed to `audience`, or issued to the cluster's own client. With no `audience` set, an agent's token cannot be told from another application's token of that agent, so that role alone is still taken.

**Test.** `WhoIsWhoTest.anotherApplicationsTokenIsNoOperators`.

**Cost.** A program with another role than `agent` needs `audience`.
