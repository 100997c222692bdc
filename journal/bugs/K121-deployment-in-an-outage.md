# K121: A deployment in an outage changes what was published

Found in a reading of the manual and the journal, by a model.

K223 is the same.

**Cause.** A call that only a replay makes, and that no release of its time takes, runs the first later one that does.

**Why it stays.** When a field switches, two futures look alike: no release comes, or one takes the absent service's call and writes that field. To allow for the second, nothing could be published in an outage of any service that calls.
Holding deployments back would bar the one that ends the outage. Leaving the call to a follow-up would change the field just the same.

**Test.** `NewCallsTest.aHandlerThatIsDeployedInAnOutageChangesNothingThatIsPublished` is expected to fail.
