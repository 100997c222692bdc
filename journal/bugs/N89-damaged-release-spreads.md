# A rotten release spread to every new disk

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** After two disks were replaced no node had the old code, and a repair asked about each of its actions.
- **Cause.** Nobody checked a zip until a repair loaded it.
- **Fix.** It is checked at each start, daily, before it is sent and when it arrives. A damaged one stays until a sound one has been fetched.
- **Test.** `CodeExchangeTest`.
