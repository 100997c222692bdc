# N2323: An input that was amended, or code that was patched, comes back unseen

Found by seed 880213, once `RelapsesAreCounted` [saw the kept runs](N2320-equal-results-taken-for-a-relapse.md).

**How it showed.** An amendment succeeded only on an earlier repair's values. A later repair made the handler reject it, so the action went back to the input before it. That was not counted as a relapse, so nothing waited.

**Cause.** The test for a relapse compared only what the parent offered, and what was read.

**Fix.** It compares the input after amendments, and whether the run has the patched code.

**Test.** `RelapseTest.anInputThatWasAmendedDoesNotComeBackEither_norCodeThatWasPatched`, which was seen to fail for both.
