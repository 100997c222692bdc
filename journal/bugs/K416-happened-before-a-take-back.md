# K416: A question after a resume invited a wrong `happened`

**Found** in two [records of requests](../checks-of-0.7.0.md), by a model, on real nodes.

**How it showed.** A caller lost a request whose call had paid a fee. The client repeated it, and the new fee was asked about. The operator saw the first fee standing, and answered `happened`. The redo then took the first fee back, so none stood.

**Cause.** The question is shown while the redo has yet to undo the lost request's call. Only its text and the runbook said to let take-backs leave first.

**Fix.** Such effects are indexed by kind, reference and payload (`Repeats`). When one just like it is taken back in that partition, an open question changes, so a word that was given on the old one is refused. If `happened` has been said, it is asked again.
The index has its own table, and the entry a field for that news. At first the corrections' table and the entry's remark served, which a hold's remark could overwrite.
A repeated request has its first run's key, so both are in one partition.

| Argued, and not built | Why not |
|---|---|
| Offer no `happened` in a partition that has lost nothing, since an earlier run is on record there and will be undone | It stands if a caller further up was started empty, which the partition cannot know. A true answer would be refused |
| Send the new one unasked there | The customer pays twice until the redo is approved |
| Refuse `happened` while a take-back under that reference is open | In both records the answer came just after the take-back had left |
| Ask nothing until the redo's take-backs have left | Every such question would wait for the redo's approval |

**Left.** An effect that a later repair has changed meanwhile is not asked about again this way. An operator who looked before the take-back, and lists the decision only after it, is told of it but not refused.

**Test.** `OpenLossBugsTest.aTrueHappenedIsNotMadeFalseByTheRedo`. It now answers the second question, with the answer given before the take-back and after it.
