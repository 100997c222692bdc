# `--max` missed a worth that was deployed after the draft

**Found** by a reading of the manual and the journal, by a model. EUR 10,000 left under a limit of 1.

**Cause.** The limit was checked against the draft.

**Fix.** [Permits](N1205-stop-sends-withheld-effects.md) value each move as it leaves.

**Test.** `PermitsTest` covers the permits. This case was checked only on real nodes.
