# N2552: a restore paid again at the provider that a deployment had replaced

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** Waiting charges had left for a second provider after the restored time. At the release they left for the first, unasked.
- **Cause:** An open effect was repeated if the restored kind's receiver deduplicates, whoever had got it.
- **Fix:** A lost deployment counts like a lost answer, so those effects await a decision. So do other jars, in the backup or at the restore, and a later part of the backup that cannot be read.
- **Cost:** That asks even if the deployment moved nothing.
- **Test:** `RestoredOrdersTest.norDoesWhatALaterDeploymentMayHaveSentElsewhere`, seen to fail.
- **The first fix** passed over an attempt that was under way or in doubt at the restored time. Another outside check still had cards charged twice. Such an attempt now counts from the start of the loss too.
