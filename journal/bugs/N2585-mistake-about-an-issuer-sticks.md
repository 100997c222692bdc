# N2585: A mistaken `differsFrom` or `sameAs` could not be corrected

- **Found by** following a lead from an outside check of sign-on, by a model. A person stayed `NAME/2`, free of her revocation, after the issuer was moved to `sameAs`. The other way round, two people kept one name.
- **Cause.** What the first sign-on had noted came before the cluster file.
- **Fix.** Of the accounts that the file calls the same, the oldest counts. One that began at an issuer in `differsFrom` does not.
- **Test.** `WhoIsWhoTest.theFileCanCorrectWhatItHasSaidOfAnIssuer`, whose two cases failed before the fix.
- **Left as it is.** Only removing the issuer from a list changes no name, since the file then says nothing.
