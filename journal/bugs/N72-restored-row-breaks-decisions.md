# One question about a restored row broke the list of all decisions

- **Found by.** An outside check of leads from a review, by a model.
- **How it showed.** After a bot's delete, a new field and a revocation, `GET /v1/decisions` answered 400.
- **Cause.** The question is about a cancelled run, which has no input, and `Comparison.members` parsed that as JSON.
- **Fix.** A run without input has no members that differ.
- **Test.** `RestoredRowDecisionTest`.
