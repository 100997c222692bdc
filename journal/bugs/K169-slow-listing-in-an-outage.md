# K169: The listing of principals took up to 15 s in an outage

**Found** by a model that read the journal. The fault run timed only an empty listing, and passed if any try in 30 s was quick (K317).

**Cause.** It samples every running partition six times, one after another.

**Fix.** Once a partition is silent, one round is enough. The fault run times that very listing, and fails if three tries are late.

**Test.** `SlowListingTest`, and `OutageCheck`.

**Limit.** A partition that is only slow is still waited for, so on a saturated machine no number of seconds holds, and the check's ticks stretch.
