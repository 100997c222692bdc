# A legal row of 15.7 MB could be read only at its leader's node

- **Found by.** An outside check of suspected faults, by a model.
- **How it showed.** `get` gave 503 from both followers.
- **Cause.** As in N76-large-row-stops-feed.md: the receipt travels as one Base64 text.
- **Fix.** The same.
- **Test.** `HugeRowTest`.
