# N2503: A held add overwrote a restored counter

- **Found by** an outside check of the core, by a model, on a real node. It was never released.
- **How it showed.** A bill of 10 was kept while its account was missing. A reinstatement brought the account back with 1,000, and held the bill as a relapse. The balance was 10, and `verify` signed that.
- **Cause.** A keep stores a write that waited as an insert, with no note of which cells were adds. The hold took that insert to the restored row. The oracle started from the same stored insert.
- **Fix.** The insert notes its adds and its emptied cells. Keeps of 0.5.0 lack those, so a hold starts from the revision that was shown before the keep. The oracle takes that revision's write wherever the row is back.
- **What remained.** A keep that 0.5.0 took inside a plan has neither the notes nor such a revision: [N2506](N2506-held-add-of-an-earlier-plan.md).
- **Test.** `RelapseTest.aHeldAddGoesOnTopOfARestoredCounter_thoughAKeepHadCreatedItsRow`, seen to fail.
