# A quoted SMTP login showed the password in base64

- **Found by.** An outside check of the connectors, by a model.
- **How it showed.** A server answered `AUTH PLAIN ...` by quoting the line, and auditors could read it in the backlogs.
- **Cause.** `Secret` knew only the password's plain text, which SMTP never sends.
- **Fix.** It also knows the forms that `AUTH PLAIN` and `AUTH LOGIN` send, and the JSON and URL escapes.
- **Test.** `ReceiversWordsTest.aQuotedLoginIsHidden`.
