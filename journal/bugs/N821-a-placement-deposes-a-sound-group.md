# Two forgotten folders deposed a sound group

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A group was moved to two new nodes, a backup from before was restored, and the move was repeated. The two still had their folders. The leader set its own aside, and 50 of 50 rows were lost.
- **Cause.** [The fix for other histories](N508-a-folder-of-another-history.md) let most of a placement outvote a replica, so that a newcomer with such a folder would be refilled unaided. But a placement is only a wish.
  The two also vouched for each other, and elected a rival leader.
- **Fix.** Only a majority of a replica's own members disowns it. A replica that starts beside a member which has a leader in another history is unproven, and says which. Requests from a replica that is known to have another history are refused.
- **Test.** `ResumeSimulationTest.twoFoldersOfAForgottenHistoryDeposeNobodyWhenAMovePlacesThem`.
- **Cost.** The operator has to move those two folders away. If they start while the third is down or has no leader, they still elect a rival, though it cannot take the third over once it is known.
- **Since.** Such a rival [overwrites nobody, and stops](../forked-histories.md) when it meets the third.
