# N4609 and K450: A client is told `unavailable` for `stale-receipt`

- **Found by** an outside check of the clients, by a model. `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow` had failed so now and then.
- **Cause.** A refusal says nothing of an earlier attempt whose outcome is unknown, so the clients then report `unavailable`. With every node well, three things made an outcome unknown for no reason:
  1. The Java client dropped an attempt after 0.2 s if another node had become the leader, though the first node was well and had forwarded it.
  2. Both clients took every `unavailable` for doubt, even a leader's own word that a look-up had not been answered.
  3. A planned handover gave up, as in doubt, each write that still waited for a look-up, and each answer that was not committed 100 ms after its start.
- **Fix.**
  1. The client still repeats the request at once, but keeps listening. A last refusal waits up to 3 s for the first attempt's answer, and a success from either attempt counts.
  2. A leader's refusal of a write, and that of a node which found no leader, carry `"didNothing": true`. Without that member there is still doubt, so proxies and earlier nodes are safe.
  3. A leader refuses its waiting writes before it hands over, and its last answers get up to half a second from then.
- **Also weighed.** Keeping the attempt for as long as its node answers probes: a probe is as slow as a write on crowded cores, and a slow node would keep its writes.
- **Cost.** With a frozen leader, a write that its successor refuses is reported up to 3 s later. A handover whose last commit hangs takes 0.55 s in place of 0.1.
- **What is not shown.** The outside check could not make `ClientTest` fail, and only saw that leaders are handed back during that test. So which of the three it met is inferred.
- **Test.** `FailoverTest.aRefusalFromANewLeaderWaitsForWhatTheFirstAttemptIsTold` and the three after it, `GroupsTest.aHandoverTellsAWaitingWriteThatItDidNothing`, `RetirementTest`, and the Python client's `test_an_attempt_that_did_nothing_leaves_no_doubt`.
