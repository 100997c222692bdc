# A plan that was drafted again lost some of its orders about new calls

**Found by** an outside check of the core, by a model. Of 3,000 charges that existed only in a replay and had been waived, 21 and 80 were made, unasked. A redo could lose such a decision too.

**Cause.** Verdicts come in later briefs, while drafting goes on. Each is followed by a visit to its action, if there is one. A job that was just making that call had begun too early to
find the verdict, and had not been merged when the visit looked for the call.

**Fix.** The visit to a call that did not run live waits until every job that began before the verdict's commit has been merged. Trying the visit again was dropped: for a call that never comes, it would have no end under live traffic.

**Test.** `SlowJobsTest.anOrderReachesANewCallThatIsBeingDrafted`. With random delays it failed once in 100 runs, so it holds up the one job.

**Cost.** Such a visit, and the sweeps behind it, wait for at most one job.
