# N2285: A database's restore lost a repair's work unasked

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Only undos were looked for, and only by an adapter.
- **Fix.** A lost reinstatement or replacement raises `steps-lost`, and `attach remove` looks too.
- **Test.** `StatusTest.aLostReinstatementIsAskedAbout`.
- **Cost and limits.** Release 0.5.0 did not note where in the journal its steps were. Each of its repairs that undid something is [asked about](../doubts-in-attached-databases.md#undos-of-release-050). One that only reinstated is not.
