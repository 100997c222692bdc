# N4110: A discarded plan was half published

**Fixed:** the revocation log says when such a plan begins to publish. See [kept plans](../roll-call.md#plans-that-were-applied-in-the-lost-time). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A plan of two amendments published one while a service was out. The coordinator went back, showed it as `planned`, and let it be discarded.

**Cause.** Nothing told which of the open repairs a partition had been publishing. After the loss of a whole leader, nothing even told which repairs the two histories shared.

**Test.** `KeptPlansTest.itsAmendmentsAllStandIfOneHadBeenPublished`, and `itDoesNotOverruleALaterAmendment` under a new leader.
