# K134: orders of earlier releases end or stand unasked (also K311)

- **Found by** a reading of the manual and the journal, by a model.
- **Reopenings.** One from before 0.5.0 outlasted its operator's revocation in silence. It cannot be taken back, since those releases did not note the answers that followed it. The revocation now lists it in its `orders-stand` question. `EarlierRevocationTest.aRevokedOperatorsReopeningIsListed` was seen to fail.
- **Edited handlers** are [asked about](K15-edited-handler-on-old-history.md).
- **Rebookings (K311).** One ended a person's `undo` of its result, if 0.3.0 took that order, and the oracle had been taught the same. The partition has the same bytes for it as for that release's own undo after a void, which must end.
  The oracle now goes by who ordered the repair, and then failed the engine. So the coordinator, which knows that too, says it with each answer, in a member that was always 0.
  `EarlierOrdersTest.aRebookingLeavesAPersonsUndoOfItsResult` was seen to fail, on a forged store. It was not run on a store that 0.3.0 wrote, and the 9 wrong outside effects of the run behind 802da292 were not judged again.
- **Cost.** `verify` now reports an undo that a rebooking under 0.5.0 has ended. One that 0.3.0 itself replaced after a void stays replaced.
