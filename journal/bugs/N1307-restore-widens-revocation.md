# N1307: a lost revocation was offered without its range and filter

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** The command that `restore status` printed undid sound work.
- **Cause:** Only the log of revocations was read, which has no range until a repair is done.
- **Fix:** `OrderedRevocations` reads the open repairs too. If only a block is left of an order, the offer begins at that block.
- **Test:** `RestoredOrdersTest.anUnfinishedRevocationIsOfferedAsItWasGiven`, in the test kit.
