# N4308: `erase` dropped a queued refund without a word

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** A repair was `done`, and her refund of 290 waited for a busy provider. `erase` and `--check` said nothing, and the refund was dropped.
- **Cause.** The warning went by the list of unfinished repairs, and knew nothing of the keys.
- **Fix.** The partitions list the keys' drafted and queued steps (`query.OwedSteps`), postings to the keys included. `erase`, `--check` and the console show each with its sum, and so does the answer to the order. The order is not refused for them: programs erase while repairs run, and the law sets them a deadline.
- **Cost.** An order first reads the open effects and drafts of the partitions concerned.
- **Test.** `ErasedMoneyTest.aCheckAndTheOrderNameTheRefundThatIsDropped_plannedOrQueued`, and `aPostingIsNamedIfItsReceiverIsErased_andNotIfItsSenderIs`.
