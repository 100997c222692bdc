# A rejection that the right value would give too waits for the switch

**Open.** **Found** by the second reading of the tests after 0.7.0, by a model.

**How it shows.** An agent lowers a player's rank from 5 to 1, and is revoked while a service that has no handler is down. A purchase that needs rank 6 is answered with `under-repair` until the rank has switched.
Release 0.7.0 rejected it at once, and promised that: "If the right value rejects it too, it is rejected at once". The same goes for a scan that finds a bag full with the agent's row and without.
No answer is wrong, and the request is rejected once the repair has switched its key.

**Cause.** Since [N4010](N4010-rejected-on-half-a-draft.md), `Retrial` consults no draft, not even one that nobody can change any more. The manual was narrowed to match.

**A fix** needs proof that a key's draft is final before it switches. [Those that were argued](../one-fence.md#no-draft-is-trusted-any-more) did not hold.

**Tests.** Two expected failures in `RetrialTest`: `aBagThatIsFullWithoutTheAgentsRowStaysFull` and `aRankThatIsTooLowWithoutTheAgentsEditIsRejectedAtOnce`.
