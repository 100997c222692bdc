# N2271: Another application's token gave orders, if it had no `azp`

**Found** by an outside check of the clients' fixes, by a model. It named its client in `cid` or `appid`.

**Cause.** With no known claim for its client, it passed for an ID token.

**Fix.** Those claims count too.

**Test.** `WhoIsWhoTest.anotherApplicationsTokenIsNoOperators`.
