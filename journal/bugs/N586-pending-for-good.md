# After one 202, a receiver that had forgotten the request was asked for 45 days

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** Nobody was asked meanwhile.

**Cause.** `pending` was never cleared.

**Fix.** The long patience holds only while one of the last ten answers says pending.

**Test.** `PatienceTest.aRequestThatItsReceiverTookAndThenForgotGoesToAPersonWithinHours`.

A neighbouring lead did not show: an illegal charset in a reply hides nothing (`HttpConnectorTest.aCharsetThatDoesNotExistHidesNeitherStatusNorAnswer`).
