# N1514: One refused webhook event silenced `decision.opened`

**Found** by an outside check of the clients, by a model. Fifty new decisions went untold.

**Cause.** `EventFinder` knew its own waiting event by its time, which other events of that look share.

**Fix.** It goes by the type.

**Test.** `EventFinderTest.aRefusedEventOfAnotherTypeDoesNotSilenceNewDecisions`.
