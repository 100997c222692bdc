# N2272: Agents' tokens that followed 0.5.0's manual were refused

**Found** by an outside check of the clients' fixes, by a model. One came from the cluster's own client, and one was addressed to `clientId` though `audience` was set.

**Cause.** The fixes of N2043 and N1504.

**Fix.** The first is accepted again, since an ID token would be addressed to `clientId`. The second stays refused, with an upgrade step: it looks just like another application's token.

**Test.** `BearerRuleTest`.
