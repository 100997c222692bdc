# N2651: The simulator chose too soon which repair had paid

- **Found by.** The simulator, with seeds 7000093 and 7001610 of `--payments` on bf47a0bb.
- **How it showed.** `MovesArePermitted` said that a repair had moved EUR 125 on an approval of 115. EUR 40 of that was an earlier repair's, which had asked for the same payments and had them approved. The engine was right.
- **Cause.** The check charged such a payment to the latest repair that had room. That one then lacked room for its own.
- **Fix.** It keeps every way to charge the payments so far, and fails when none is within the approvals. Each payment is still charged, against the approvals of its time.
- **Test.** `MovesArePermittedTest`, which also shows that one payment too many fails.
