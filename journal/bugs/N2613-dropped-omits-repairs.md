# N2613: `replica dropped` left out orders, and what repairs had sent

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** The losing side had revoked an agent and refunded 500. Each of its folders showed 0 actions and 0 effects.
- **Cause:** It read only live actions.
- **Fix:** It applies the kept log to the kept store, without saving that. It then also lists each order, entry of the audit trail and repaired effect that the cluster lacks, or has with another outcome.
- **Test:** `ChosenHistoryTest.theLosersOrdersAreListed_andWhatItsRepairsSent`, seen to fail.
- **Cost:** The file has three more kinds of line. The command holds the cluster's listing of that partition's repaired effects in memory.
- **Since:** A step that both sides took under one repair's number is now [listed](../forked-histories.md#both-sides-stop). So is one of a repair that had ended before the fork (`soIsOneOfARepairThatHadEndedBeforeTheFork`).
