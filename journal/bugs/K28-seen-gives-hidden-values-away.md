# A decision's `seen` gave a hidden value away

- **Found by.** A reading of the code, then reproduced by an outside check, both by models.
- **How it showed.** A scoped token found a rate that it could not read, out of 2,000 guesses, in three seconds and without asking the
  cluster again.
- **Cause.** `seen` was an unkeyed hash of all that the action had read.
- **Fix.** Whatever leaves the API as `seen`, for a decision or a group, goes through an HMAC under the cluster's oldest key
  (`Credentials.seal`). An order's `seen` is compared in that form. What is stored has not changed.
- **Test.** `SealedSeenTest`.
- **Costs and what failed.** A `seen` from before the upgrade, or before `retire-key`, is refused as changed. List the decisions again.
