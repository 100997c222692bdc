# K121: A deployment in an outage changes what was published

Found in a reading of the manual and the journal, by a model.

K223 is the same.

**Cause.** A call that only a replay makes, and that no release of its time takes, runs the first later one that does.

**Fix.** A repair lets no call wait for a release that became active after its approval (`Code.awaitedThrough`). The call is listed as `handler-missing`, and the usual follow-up runs it.
That is what happens with no outage, where the repair ends before the deployment.

**A wrong guess.** We had rejected this, since the follow-up changes the field just the same. But so it does with no outage. What was wrong is that one repair revised the field's readers twice.

**Test.** `NewCallsTest.aHandlerThatIsDeployedAfterTheApprovalRunsInAFollowUp` demands the same values with and without an outage, and one revision. It fails with the fix taken out.
It replaces a test that forbade the value between the repair and the deployment, which a healthy cluster shows too.
