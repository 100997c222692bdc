# A resume was missing from the audit trail

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** The node that took the order was restarted before the coordinator was back.
- **Cause.** It held the note only in memory.
- **Fix.** It saves the note in its data folder before it carries out the order, and records it after any restart.
- **Test.** `RevokedOperatorTest.aLoneSurvivorRefusesWhomItKnowsAsRevoked_andAnOrderOutlivesItsRestart`.
- **Costs and what failed.** A node that cannot save the note refuses the order. The entry bears the time of its recording.
