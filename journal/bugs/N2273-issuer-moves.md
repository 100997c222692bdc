# N2273: A revoked person came back when the provider got another address

**Found** by an outside check of the clients' fixes, by a model. She signed on as `NAME/2`.

**Cause.** An account is its issuer and subject, so her name seemed to be another's.

**Fix.** The same subject with the same name is the same account.

**Test.** `WhoIsWhoTest.anAccountKeepsItsNameWhenItsProviderMoves`.

**Limit.** With another issuer and another name too, it is a new account: two providers may use one subject for different people. `WhoIsWhoTest.aRenamedAccountKeepsItsNameWhenItsProviderMoves` is expected to fail.
