# An old `keep` covered a posting's answer that came back

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** A rate's agent was revoked, reinstated and revoked again. The operator amended the result's action and kept the posting at the first two questions. No third came, so the ledger had 200 and 9,000 stayed charged.

**Cause.** The question of [N5007](N5007-a-postings-answer-keeps-the-revoked-value.md) was known by its answer alone, and any earlier keep of that answer counted. But such a keep vouches for another action's input, which had been amended since. The oracle had the same mistake.

**Fix.** Each change of the answer is a new question: its hash covers that of the question before. In the oracle, a keep lapses once another answer has been asked about.

**Test.** `PostingAnswerTest.aKeepLapsesOnceAnotherAnswerHasBeenAskedAbout`, seen to fail. `butOutlastsAReplayThatGivesTheSameAnswer` guards the other side.
