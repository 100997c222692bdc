# A revoked person with a very long name could still give orders

- **Found by** an outside check of sign-on, by a model, by reading. A test then showed it: the revoked operator revoked somebody else.
- **Cause.** An account's name of over 248 characters does not fit behind `person:`, so the person goes by its digest. A read checks all of a token's names. An order carried only its author's, from which the account's could not be told.
- **Fix.** An operator's order carries each name of the token that its author's does not show.
- **Test.** `WhoIsWhoTest.aRevokedAccountGivesNoOrder_alsoIfItsPersonGoesByADigest`, seen to fail.
