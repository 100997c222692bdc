# N2680: A wrong `sameAs` could not be corrected after an earlier move of issuer

- **Found by** an outside check of sign-on, by a model. Ann's account moved from A to B. C was wrongly called the same as B, so Bob got her name. He kept it when B was moved to `differsFrom`.
- **Cause.** The fix of N2585 compared only the issuer at which the account began.
- **Fix.** If an issuer in `differsFrom` has the account, and the file says nothing of its first issuer, the sign-on is refused until it does. A new name at once would be wrong too: the order of issuers is not stored, so Ann, back at B with C in `differsFrom`, looks the same, and would escape her revocation. The cost is one more issuer to list.
- **Test.** `WhoIsWhoTest.aCorrectionAfterTwoMovesAsksAboutTheFirstIssuer`, whose two cases failed before the fix.
