# K430: Revoking an agent also blocks a person of the same bare name

**Open.** Found by a reading of the journal, by a model. 0.7.0 promises that `revoke ann` covers `person:ann`, so that order must stay as it is. What is missing is a name for the agent alone. These were argued, and none was built:

| Option | Against it |
|---|---|
| A name such as `agent:ann`, which the engine resolves | The records of orders are [frozen](../format-changes.md). 0.7.0 would restore it as a revocation of nobody, and free the agent |
| The same name in every agent's `via` | It would miss all earlier tokens and history without a word |
| People's tokens drop the bare name, and `revoke ann` becomes two rulings | Every stored revocation of a bare name would free its person |
| A new account whose name an agent has becomes `ann/2` | A revoked `ann` who had a token of the default role could sign on past her revocation. The provider's agents are not on record at all |
| Refuse that sign-on, or that agent's token | It locks the person out all the same, and a token must be made without the coordinator |

- **Test.** `WhoIsWhoTest.revokingAnAgentLeavesAPersonOfTheSameNameAlone`, which is expected to fail.
