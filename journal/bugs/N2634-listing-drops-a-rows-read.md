# Over MCP, an edit's stale rejection took a stale read of its row with it

- **Found by:** An outside check of the clients, by a model.
- **How it showed:** An agent read a wrong row, and its insert there was rejected. After the repair and a refusal, `decisions_list` let it write without reading that row again.
- **Cause:** Both have the row as their source, and a listing dropped all marked reads of a source.
- **Fix:** For a write's answer it drops only writes' answers.
- **Test:** `McpCitingTest.anEditsRejectionTakesNoStaleReadOfItsRowWithIt`.
