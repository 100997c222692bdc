# Stopping a reinstatement undid new work

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** A reinstatement that needed approval had already unblocked its agent. After `repair stop`, the agent's acknowledged writes were gone. An agent that had been unblocked was blocked again.
- **Cause:** The take-back ordered the old revocation anew, with no end, so all new work looked like slips.
- **Fix:** A withheld reinstatement unblocks only when it is approved. The revocations that it ended are kept apart, follow any unblocking, and come back as they were.
- **Test:** `StoppedOrdersTest.aReinstatementUnblocksOnlyOnceItCannotBeStopped` and `aStoppedReinstatementLeavesAnUnblockedAgentAndItsNewWork`.
- **Also:** The agent stays blocked while its reinstatement needs approval.
