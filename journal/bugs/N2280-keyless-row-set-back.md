# N2280: Work on a row with no key stood unasked if the agent had set that row back to an earlier state

- **Found by** an outside check of attached databases, by a model, as a lead.
- **Cause.** Such a row counted as present from its first copy on.
- **Fix.** A delete that finds a counted copy now depends on there being one.
- **Test.** `TrapsTest.workOnARowWithNoKeyThatWasSetBackIsAskedAbout`.
