# A revocation skipped orders whose actions had not expired

- **Found by:** The simulator, with revoked deciders, wrong clocks and expiry together.
- **How it showed:** A revoked operator's amendment stood.
- **Cause:** A repair was skipped if it had ended before the horizon, by the coordinator's clock. Its actions' positions can be ahead of that.
- **Fix:** It is skipped only if its latest action has expired too.
- **Test:** `lab simulate`, whose oracle has its own model of a revoked decider.
