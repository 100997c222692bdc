# `answer-changed` vanished after its advice had been taken

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** The result's action was amended to the new answer, and the agent was reinstated before anybody had said `keep`. The ledger had 9,000, 200 stayed charged, and nothing was asked.

**Cause.** [N5007](N5007-a-postings-answer-keeps-the-revoked-value.md) asked about the first answer only after a keep, and the amendment comes before the keep. The oracle and a test had the same mistake.

**Fix.** Once a posting has been asked about, each later change of its answer is asked about too.

**Cost.** A reinstatement no longer ends an open `answer-changed` question, even if nobody has acted on it: the ledger cannot tell. A `keep` ends it.

**Test.** `PostingAnswerTest.theFirstAnswerIsAskedAboutToo_sinceTheSenderMayHaveBeenGivenTheSecond`, seen to fail. It replaces one that expected the question to end.
