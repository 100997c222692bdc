# People's names and sessions

The rule: an identity is trusted only as far as it was vouched for. It closes K136, N2382, N2273's limit and N1504's.

## Sessions

A session lasted eight hours whatever the provider did. It now ends with the ID token. Some providers give those five minutes, so the rule alone would sign operators off in an incident.

An earlier trial rejected refresh tokens, since a second node's use of one ended the session. That came of nodes holding it. Here the client holds it, sealed, and one request at a time uses it:
the command line under a file lock, and the console through one promise. The seal also holds the account's name, so a renewal needs no coordinator. It has a key of its own.
With the key that seals webhooks' secrets, an operator who can read the backup could have had a renewal of their own making sealed.

A command keeps the token that it began with. One that follows a repair for longer ends with `unauthenticated`, and the repair goes on.

## Names

| Option (argued) | Against it |
|---|---|
| Register agents, and give a person another name if theirs is taken | An agent's token must work without the coordinator, and one that has not written is unknown |
| Forbid `@` in agents' names | It helps only where people are named by their addresses |
| A prefix for new accounts only | Accounts of 0.5.0, and all that were named by `sub`, are not on record. Their revocations would end |
| A prefix for all people, and the bare name covers both | Chosen. No stored format changes |

The bare name travels in the token's `via`, so revocations select by it as by a delegator's. Approvals count by it too. Otherwise `ann` before the upgrade and `person:ann` after it would be two operators.

Every sign-on now asks the coordinator for the account's name, which deletes the case of clusters that name everybody by `sub`. Such a cluster can no longer sign anybody on while its coordinator is down, and takes no person's token of the provider's.

What stays: to revoke an agent that has a person's bare name also blocks that person. The plan shows it, and they are no longer one principal.
Staff no longer see, as their own, decisions about what they did before the upgrade. Operators do.

## Bearer tokens

With no `oidc.audience`, an agent's token for another application was taken. Now only a token that was issued to the cluster's own client is. To refuse those too would gain nothing, since no other application holds them.

## The provider's other rules

- Keys were fetched each second after a failure or an unknown key id. The pause now doubles up to 30 s. A sign-on fetches at once, since its ID token comes from the provider itself.
- A 429 ended a sign-on. It now slows a poll down, and is retryable otherwise.
- An ID token must be addressed to the client's id, and not only to `oidc.audience`.
- MCP tools' names are cut at 64 characters, the limit that others report of OpenAI's API. A harness's prefix can still pass that. No setting was added.
