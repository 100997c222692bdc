# A legal row of 15.6 MB stopped its partition's feed

- **Found by.** An outside check of the clients, by a model.
- **How it showed.** Through any node but its leader's, the feed said `unavailable` for good.
- **Cause.** Nodes forward an answer as JSON, with the rows as one Base64 text. The parser refused a text of over 20 million characters.
- **Fix.** The one JSON set-up now reads all that it can write, and limits are checked where a value comes in.
- **Test.** `HugeRowTest`.
