# K134: orders of earlier releases end or stand unasked (also K311)

- **Found by** a reading of the manual and the journal, by a model.
- **Reopenings.** One from before 0.5.0 outlasted its operator's revocation in silence. It cannot be taken back, since those releases did not note the answers that followed it. The revocation now lists it in its `orders-stand` question. `EarlierRevocationTest.aRevokedOperatorsReopeningIsListed` was seen to fail.
- **Edited handlers** are [asked about](K15-edited-handler-on-old-history.md).
- **What stays:** A rebooking ends a person's `undo` of its result, if 0.3.0 took that order. That is what the order meant when it was given. The partition has the same bytes for it as for that release's own undo after a void, which must end. Only the coordinator could tell them apart, and that was not tried. The oracle follows the same rule for 0.3.0's orders alone.
