# N2223: A new payee inside a list counted as one cent

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** One operator redirected EUR 1,000,000 under `--max EUR=1`.
- **Cause.** A whole list was one difference, which was taken for the amount.
- **Fix.** Lists are compared by member, and only a number can be the amount.
- **Test.** `PayoutListsTest`.
