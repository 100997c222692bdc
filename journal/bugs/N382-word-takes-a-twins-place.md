# The word to leave an unsent mail took the place of its twin that was sent

**Found by** an outside check of the fixes, by a model.

**How it showed.** A right mail was withdrawn, and a person was asked whether to send it again.

**Cause.** [The fix that passes a word on](N293-left-effect-moves.md) offered it like something that a receiver holds, and it used up the only need. That risk was seen then, and wrongly judged to cost only a question.

**Fix.** Words are offered in the second pass, once equal payloads have been paired.

**Test.** `PeoplesWordsTest.aMailThatWasLeftTakesNotThePlaceOfItsTwinThatWasSent`.

**Cost.** While a service has such a word, each of its rounds has a second pass. There a word about an effect that is not `correctedBy` meets any need of its kind and reference, and has it asked about.
