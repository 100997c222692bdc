# K316: A question did not show what its correction in doubt says

- **Found by.** A reading of the journal, by a model.
- **How it showed.** A later repair had changed what is right, so the recipient might hold a third version. The check excused any.
- **Cause.** A question had only what was sent and what is right.
- **Fix.** It also has that version, and the check accepts no other.
- **Test.** `BouncedCorrectionsTest.aQuestionShowsWhatACorrectionInDoubtSays_ifThatIsNoLongerRight`, `EffectCheckTest.oneAboutACorrectionInDoubtExplainsOnlyThatCorrection`.
