# Two checks misjudged a repair whose end the coordinator had lost

A resumed coordinator can find that a repair which it has as open had ended in the lost history.

| Seeds | It showed | Cause | Fix |
|---|---|---|---|
| 404552946184 with `--losses` | `unpick verify` called a right repair wrong | A plan of amendments was discarded in the lost history. The coordinator cannot tell that from its being applied, and lists it as done, with a `lost` order. The verifier then replayed its amendments | Such a plan counts only if some action has a revision under its number. Revocations need no such rule, since the revocation log has them |
| 761319729411, 761319728542 | `RevokedAgentsAreBlocked`: an agent wrote while it was blocked | **The check was wrong.** An operator had let the agent in, and that repair was done. The coordinator lost the end, and took the unblocking over from the partitions, as it should. The check had forgotten the end too | It remembers the ends of all histories. A revocation that is ordered after one must still block |

**Test.** `RepairVerifierTest.norIsOneThatLostThePlansDiscarding`.
