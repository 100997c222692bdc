# K136: A closed account keeps its session for up to eight hours

**Fixed in 0.7.0.** A session ends with the provider's token, and is renewed: see [the decision](../people-and-their-sessions.md). The rest of this file tells of 0.6.0.

**Found** by a model that read the journal. Revoking its name ends that at once.

**Cause.** A session is the cluster's own token, so that an incident goes on while the provider is down.

**Fix.** None. The manual's client has no refresh grant and no back channel. So once its access token has expired, often after five minutes, a node cannot learn that an account is closed.

**Tried,** with a script as the client of `oidc-provider`, for one open account and one closed:

| Way of asking | Result |
|---|---|
| UserInfo, while the access token lasts | 200 and 401 |
| UserInfo afterwards | The same 401 for both |
| `offline_access`, or introspection | No refresh token, and no endpoint |
| A refresh token, with the grant added to the client | It tells them apart. But it works once: a second node's use was refused like the closed account's, and ended the first node's new token too |

| Option (argued) | Against it |
|---|---|
| End the session with the provider's token | Operators are signed off in minutes, and for good if the provider is down |
| Poll UserInfo | It tells only during those minutes |
| Refresh tokens, or back-channel logout | Either would work, with another registration at every provider, and a list of ended sessions that all nodes share |

**Test.** `WhoIsWhoTest.aSessionDoesNotOutlastTheProvidersWordThatItsAccountIsOpen`, expected to fail.
