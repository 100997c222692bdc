# N1505: One account was two people

**Found** by an outside check of sign-on, by a model. With another spelling of its address it approved twice, and outlived its revocation.

**Cause.** The principal was the claim as it came, and `sub` was kept nowhere.

**Fix.** The coordinator records the name of an account's first sign-on in the audit trail, and later sign-ons get that name. A person's token that is named by another claim cannot be sent as it is.

**Test.** `WhoIsWhoTest.anAccountKeepsTheNameOfItsFirstSignOn`.

**Rejected.** Folding case leaves a changed address, and would free those who are revoked under a name with capitals.

**Cost.** Such a sign-on needs the coordinator. Names from `sub` do not. 0.5.0 kept no subjects, so an account's first sign-on after the upgrade names it.
