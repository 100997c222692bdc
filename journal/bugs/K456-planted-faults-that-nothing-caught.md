# K456, K457: Planted faults that nothing caught

**In part.** Found by a run of the planted faults, by a model. These are gaps in the checks, and no fault of the engine.

| Fault | Now |
|---|---|
| `waiting-closes-decision` | Caught by the new `EndingAloneInAnOutageTest`. A repair publishes nothing while an older action waits, except in an outage, so the older test no longer reached the case |
| `draft-outlives-switch` | **Still caught by nothing.** About 105 seeds of `--outages` missed it too. By reading, it needs a large cached draft, and a visit that is queued while its key switches |
| `ceiling-is-not-inherited` | It names `ReplacedLeaderTest`, which was not run again. 173 more seeds of `--losses` missed it. So `NoNumberIsIssuedTwice` has still not been seen to fail in a simulated run |
