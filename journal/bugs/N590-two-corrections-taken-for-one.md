# The failure of a correction was refused as reported already

**Found by** the seeded stories of `BouncedCorrectionsTest`.

**How it showed.** The recipient kept a wrong price, and `failed` got 409.

**Cause.** Two corrections of one message from the same payload were taken for one.

**Fix.** A listing keeps the key of its compensation.

**Test.** `BouncedCorrectionsTest.afterAnyTruthfulWordsTheRecipientBelievesWhatIsRight`.
