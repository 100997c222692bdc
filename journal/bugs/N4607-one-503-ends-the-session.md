# N4607: One 503 from the provider during a renewal ended the session

- **Found by** an outside check of sign-on, by a model, with the real `oidc-provider`. The refresh succeeded and UserInfo failed. The command sent the spent token through the next node, and the provider revoked the grant.
- **Cause.** The node threw the new refresh token away if anything after the exchange failed.
- **Fix.** After the exchange, every answer carries the next sealed renewal, with a `refusal` in place of the token if need be. The command line and the console save it before anything else. The console no longer signs a person out for a failure that may pass.
- **What it leaves.** [An answer that is lost](a-lost-answer-to-a-renewal.md).
- **Test.** `WhoIsWhoTest.aRenewalThatFailsAfterTheExchangeGivesTheNewRefreshToken` and `SavedLoginTest.theNewSecretOfAFailedRenewalIsKept_andNoneIsSentTwice`.
