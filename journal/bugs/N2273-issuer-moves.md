# N2273: A revoked person came back when the provider got another address

**Fixed in 0.7.0.** Every account is on record, which ends the limit below: see [the decision](../people-and-their-sessions.md). The rest of this file tells of 0.6.0.

**Found** by an outside check of the clients' fixes, by a model. She signed on as `NAME/2`.

**Cause.** An account is its issuer and subject, so her name seemed to be another's.

**First fix.** The same subject with the same name was the same account. That let a renamed person return, and made one person of two who had one subject and name at two providers.

**Fix.** A known subject at another issuer is the same account if the same key has vouched for it. Without that proof it is refused, until `oidc.sameAs` or `oidc.differsFrom` lists the earlier issuer.

**Test.** In `WhoIsWhoTest`: `anAccountKeepsItsNameWhenItsProviderMoves`, `aRenamedAccountKeepsItsNameWhenItsProviderMoves` and `oneSubjectUnderAnotherIssuerAndKeyIsRefusedUntilTheFileSaysWhoItIs`. The last two failed before this fix.

A later reading found that `differsFrom` knew only an account's first issuer. `differsFromMayNameAnyIssuerThatAnAccountHasHad` failed before that was mended.

**Limit.** Where everybody is named by `sub`, no account is recorded, so that a sign-on needs no coordinator. A subject is then one principal at any issuer. That frees nobody from a revocation, and gives nobody two approvals.
