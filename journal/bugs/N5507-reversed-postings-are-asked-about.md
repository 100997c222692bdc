# `answer-changed` asks about reversed postings and their reversals

**Found by** an outside check of the repair engine's fixes, by a model. **Open.**

**How it showed.** A sale was amended from 100 to 50, so it was posted, reversed and posted again. A revocation of the rate's agent then raised three decisions for one sender, which advised 200, -200 and 100. Only 100 is right.

**Cause.** `TakenAnswers` asks about every posting whose answer changes. A posting's record names its sender's action, but not whether it is a reversal or has been reversed ([N5007](N5007-a-postings-answer-keeps-the-revoked-value.md)).

**So far.** Each question also gives the posting's first answer. The one that stands is that whose first answer the result's action took, unless two gave the same.

**A fix** needs the sender's outbox to say which posting stands, and which action took its answer.

**Argued, and not built: telling it in the ledger,** from the keys of the postings that share an effect's token. It would trade a needless question for a missed one:

- A reversal may have another partition key, and a posting that a repair has handed to another effect is reversed under that one's token.
- An adjustment looks like a reversal, but its answer is taken.
- A reversal that is reported as `failed` brings the first answer back, with nothing new in the ledger.
- Which postings follow one depends on when it is replayed, so the oracle could no longer tell a right question from a needless one.

**Test.** `PostingAnswerTest.aPostingThatWasReversedIsNotAskedAbout_norIsItsReversal` is expected to fail.
