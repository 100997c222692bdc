# N2501: A limit on a take-back's approval was ignored (also N2502)

- **Found by** following a lead from an outside check of relapses, by a model: that a take-back which holds relapses has no way on.
- **Wrong guess.** It has one. `repair apply` ends it, on real nodes and in `RelapseTakeBackTest.aTakeBackThatHoldsARelapseEndsOnceItIsApproved`.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| N2501 | Such a take-back was applied with a limit of 0, and its relapse's payments left | The limit was stored on the take-back, and claims are granted under the stopped repair's | A limit that is named there lowers that repair's too. The same goes for a follow-up | `RelapseTakeBackTest.aLimitOnThatApprovalHoldsForTheRelapse`, seen to fail |
| N2502 | The command line suggested `repair stop` for it, which is refused | It did not look at the kind of repair | It suggests only `apply` | `ShownPlansTest.noStopIsSuggestedForATakeBack`. The failure was seen on real nodes |

**Cost.** That limit counts all that the first approval has caused, so it may ask sooner than its author meant.
