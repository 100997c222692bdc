# A grant outlived the key of the token that asked for it

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** Between `rotate-key` and `retire-key`, a token of the old key asked for a grant. After the retirement the token got
  401, and its grant still wrote.
- **Cause.** A grant was signed with the newest key.
- **Fix.** `Tokens.mintGrant` signs with the key of the caller's token.
- **Test.** `ApiTest.aGrantEndsWithTheKeyOfTheTokenThatAskedForIt`.
- **Costs and what failed.** A grant that an earlier release signed so cannot be told from others. Only another rotation and retirement ends
  it.
