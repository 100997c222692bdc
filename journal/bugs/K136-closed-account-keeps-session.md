# K136: A closed account keeps its session for up to eight hours

**Found** by a model that read the journal. Revoking its name ends that at once.

**Cause.** A session is the cluster's own token, so that an incident goes on while the provider is down.

**Fix.** None, and none was built. The manual's client has no refresh grant and no back channel. So once its access token has expired, often after five minutes, the provider answers alike for an open account and a closed one.

| Option (argued) | Against it |
|---|---|
| End the session with the provider's token | Operators are signed off in minutes, and for good if the provider is down |
| Poll UserInfo | It tells only during those minutes |
| Refresh tokens, or back-channel logout | Either would work, with another registration at every provider, and a list of ended sessions that all nodes share |

**Test.** `WhoIsWhoTest.aSessionDoesNotOutlastTheProvidersWordThatItsAccountIsOpen`, expected to fail.
