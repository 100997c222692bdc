# K416: A question after a resume invites a wrong `happened`

**Open.** Found in two [records of requests](../checks-of-0.7.0.md), by a model, on real nodes.

**How it shows.** A caller loses a request whose call had paid a fee. The client repeats it, and the new fee is asked about. The operator sees the first fee standing, and answers `happened`. The redo then takes the first fee back, so none stands.

**Cause.** The question is shown while the redo has yet to undo the lost request's call. Only its text and the runbook say to let take-backs leave first.

| Argued, and not built | Why not |
|---|---|
| Offer no `happened` in a partition that has lost nothing, since an earlier run is on record there and will be undone | It stands if a caller further up was started empty, which the partition cannot know. A true answer would be refused |
| Send the new one unasked there | The customer pays twice until the redo is approved |
| Refuse `happened` while a take-back under that reference is open | In both records the answer came just after the take-back had left |
| The same, and have the take-back change the question's `seen` | The likeliest. It needs an index by reference, and the question must also wait for the redo |

**Test.** `OpenLossBugsTest.aTrueHappenedIsNotMadeFalseByTheRedo`, which is expected to fail.
