# K157: A refill installed a file that was damaged after its check

- **Found by.** A model's reading of the journal.
- **Cause.** A file that an earlier try had fetched whole was not checked again.
- **Fix.** Every try checks it. The bad sector that this number also names was [K39](K39-bad-sector.md).
- **Cost.** A refill that is taken up again reads its files once more.
- **Test.** `ReplicatedLogTest.aLaggingFollowerFetchesOnlyTheFilesThatItLacks`.
