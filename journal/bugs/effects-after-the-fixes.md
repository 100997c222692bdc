# Faults in the fixes of outside effects

**Found by** an outside check of the fixes, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A POST that had arrived was repeated | [The fix for handshakes](K20-failed-handshakes.md) trusted the exception's type, which the JDK also uses for a hang-up after some session tickets | After connecting, only the alert `certificate_required` means "not sent" | None in the project: the JDK's server sends no such ticket. The finder's own server showed it, and the fix |
| A payment that was left went out after a revocation and a reinstatement | The question was cleared when nothing was wanted | `left-before` stays until a person answers | `PeoplesWordsTest.aPaymentThatWasLeftIsAskedAboutAgainAfterItHasGoneAndComeBack` |
| What netting had set aside was charged again | See [the bounced refund](N125-bounced-refund.md) | The same | `PeoplesWordsTest.whatWasSetAsideAndLeftIsNotSentAgainWhenItComesBack` |
| A correction withdrew the wrong message | An offshoot was matched with its origin by payload, and only if it had no operation | By key, and an operation that had no effect is dropped | `PeoplesWordsTest.aWithdrawalThatBouncedAndWasLeftIsPartOfEachLaterCorrection` |
| Mails left after `leave` when a paused leader woke | It still believed that it led | `LeadCheck` has a majority confirm that. It costs a round of heartbeats, shared for 100 ms | `LeadCheckTest` |
| An answer that broke off lost its result | [It counted as empty](N68-large-bodies.md) | It is asked for again, where a result needs it and that is safe | `DeliveryTest.anAnswerThatBreaksOffIsAskedForAgainOnlyIfAResultNeedsIt` |
| Answers failed after their handler got a new input | They were cut to the old release's members | They are cut for the version that will run | `EffectsThroughDeploymentsTest.anAnswerIsTakenByTheVersionOfItsHandlerThatIsActiveWhenItComes` |
| A label whose void had failed came back without its answer | The answer was not kept | The listing keeps it | `PeoplesWordsTest.aLabelWhoseVoidFailedComesBackWithItsAnswer` |
| A patch that added a member could send no correction | One release had to read both payloads, and was chosen by the old | The newer reads both, with null for the member. A new primitive member still goes to a person | `EffectsThroughDeploymentsTest.aPatchThatAddsAMemberToAPayloadStillCorrectsIt` |
| The check of keys refused a rollback | It looked only for a member with the old key's name | It refuses only if one request could fit both inputs | `EffectsThroughDeploymentsTest.aReleaseWhoseKeyAndInputBothDifferCanBeRolledBack` |
| An answer 1,098 deep broke the list of decisions | Answers were not held to the limits | A member past them is not taken, so a person is asked | `DeliveryTest.aMemberOfAnAnswerThatIsPastTheLimitsIsNotTaken` |

[A posting whose handler's version had left the jar](N210-posting-after-its-version-left.md) has an account of its own.
