# Deployments that change effects, in the simulator

The simulator's releases changed handlers, but never a kind of effect. So every fault of effects through deployments was found from outside.

Some seeds now get one more run (`Feature.CHANGING_KINDS`), so that each seed's other runs stay as they were. Each of its three releases draws a `Dialect`: for each kind a name, a connector and one of two payloads, and for bookings one of two
result handlers, in one of two versions, or none. The ledger's handler gains a second input and then drops the first. Receivers are flaky, so effects are in flight meanwhile, and 60% of these runs roll back.

`EffectsHappenOnce` judges them as before, with kinds that read either payload. It excuses whatever waits for a person, which would hide most of these faults. So `EffectsOutliveDeployments` allows only the questions that have a reason,
and checks the receiver of each compensation, and each booking's result.

Three planted faults show that it fires: `void-at-new-receiver` at seed 60, `result-by-newest-release` at 18 and `old-payload-in-new-form` at 291. It met a fourth, `posting-needs-active-version`, in one of 100 such runs, so a test holds that.

It found three bugs: [a queued result](bugs/N587-result-cut-for-another-version.md), [a missing copy](bugs/N588-answer-without-its-release.md) and [a moved posting](bugs/N589-moved-posting-finds-no-version.md). Two checks were wrong too.
The oracle judged a handler's kinds by today's release. The test kit's receivers shared their keys, so a repeat at another receiver was deduplicated.

Two questions are allowed that a better record could avoid. A twin gets only those members of an answer that the first result took, since keeping every answer whole for 30 days would store whatever a carrier sends, labels included.
And a correction cannot carry a payload that no release has declared for the receiver that has the wrong message.
