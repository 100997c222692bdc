# A connector's secret was cut before it was masked

- **Found by.** An outside check of the connectors, by a model.
- **How it showed.** An auditor saw 47 of a token's 48 characters in a decision, when the receiver quoted the `Authorization` header late in
  its error.
- **Cause.** Each connector cut its reason to 300 characters, and `Secret.hideIn` then looked for the whole secret.
- **Fix.** Connectors return the receiver's words uncut. `Reasons.fitToShow` masks and then cuts, in one place. Any eight characters of the
  secret are masked, since a receiver may cut, wrap or escape what it quotes itself.
- **Test.** `ReceiversWordsTest.aTokenIsHiddenWhereverItIsCut`.
- **Costs and what failed.** Text that happens to share eight characters with the secret is masked too.
