# `verify --db` could not fail on a wrong result of rules

- **Found by:** A reading of 0.7.0's checks, by a model.
- **Cause:** The oracle runs a transaction's handler, which is the engine's own following of rules, on the rows that the engine listed.
- **Fix:** [A second opinion](../auditing-rules.md) starts from the journal and the tables.
- **Test:** `RuleAuditTest`. Every other test with rules ends with the same audit.
