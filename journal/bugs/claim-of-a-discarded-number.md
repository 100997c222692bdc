# A lost repair's compensation waited for ever

- **Found by.** The simulator, seed 644010694414.
- **Cause.** A resumed coordinator gave a lost repair's number to a new one before any partition had reported, and that one was discarded. The lost repair's effects claim under that number. They passed the new one's limit, and a discarded repair neither showed that nor took an approval.
- **Fix.** A discarded repair with such claims is `needs-approval` until they are granted.
- **Test.** `ReusedRepairNumberTest`, seen to fail.
- **Left.** The claims are judged by the new repair's limits, since a number is all that a partition has.
