# A lost answer to a renewal ended the session

- **Found by** an outside check of sign-on, by a model, by reading. It is what [N4607](N4607-one-503-ends-the-session.md) left.
- **Cause.** The answer had the only copy of the new refresh token. The command sent the spent one through the next node, and the provider took that for a theft.
- **Fix.** For ten minutes a node remembers what has replaced each refresh token (`SpentTokens`), and a repeat goes on from that. The command line asks the same node three times before the next.
- **Not chosen.** Keeping the answer itself: its token may have expired by the repeat, and the provider would not be asked again. Storing the successor in the coordinator: a renewal must work while that is halted.
- **What it costs.** For those ten minutes a stolen, spent renewal works at that node, unless its owner has renewed again. The owner's next renewal then shows the provider the theft.
- **What it leaves.** If the node dies between the provider's answer and its own, the new token is gone.
- **Tests.** `WhoIsWhoTest.aRenewalWhoseAnswerWasLostIsRepeatedWithoutTheSpentRefreshToken` and `SavedLoginTest.aRenewalWhoseAnswerIsLostIsRepeatedAtTheSameNode`, both seen to fail.
