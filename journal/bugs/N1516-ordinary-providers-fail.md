# N1516: Sign-on failed with ordinary providers

**Found** by an outside check of sign-on, by a model. Names such as `auth0|7`, claims in UserInfo, required PKCE, EdDSA, 150 groups, a new key and one 503 each stopped it.

**Cause.** It had been tried with one provider, whose defaults were changed.

**Fix.** Other names go by their bytes. Missing claims come from UserInfo, if its subject is the same. The device grant sends a challenge, and repeats a failed poll three times. The JDK checks Ed25519. An ID token has no bound on its length, and waits for its key to be fetched.

**Test.** `WhoIsWhoTest` has names, UserInfo, Ed25519, the new key, PKCE and the failed poll.

**The finder's script** still fails one case of seven. It sends a person's EdDSA token as the bearer, to a cluster that names people by their addresses. The signature passes, and the token is then refused on purpose, since that account has another name there (N1505).
