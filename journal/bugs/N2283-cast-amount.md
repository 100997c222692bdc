# N2283: An add whose amount was cast to `numeric(10, 2)` was taken for a set

- **Found by** an outside check of attached databases, by a model, as a lead.
- **Cause.** The type's numbers were read as constants.
- **Fix.** They are skipped, and the amount comes from the row.
- **Test.** `ValuesTest.anAmountMayBeCastToANumberOfPlaces`.
- **Cost and limits.** Two adds in one query string, and an add through a table that the row inherits from, still count as sets. Each awaits a decision.
