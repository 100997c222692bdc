# N4608: No session could be renewed if the provider's refresh had no ID token

- **Found by** an outside check of sign-on, by a model. OpenID Connect Core 12.2 allows such an answer.
- **Cause.** A renewal ran the code of a first sign-on, which demands an ID token.
- **Fix.** Without one, the claims come from UserInfo, whose subject must be the session's, and the end from `expires_in`. If UserInfo lacks the groups, the renewal is refused and says why: carrying the old role forward would keep a demoted operator in it.
- **Test.** `WhoIsWhoTest.aRenewalWithNoIdTokenGoesByUserInfo_ifThatIsOfTheSameAccount`.
