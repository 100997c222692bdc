# A session's second save was acknowledged and not saved

Found by an outside check of the clients and connectors, by a model. A session read a row, saved it as `held`, and saved it as `open` again. The row stayed `held`.

**Cause.** A save writes what differs from its receipt, and a write gives no new receipt. So a second save was compared with the first read. It also wrote the first save's changes again, over what others had written between.

**Fix.** A session keeps its copy of each read, applies its own saves to it (at first all its edits: see N222), and sends that with a save, as `left`. `Edits.narrow` compares a field that those edits touched with `left`. After an edit whose outcome is unknown both possible rows are sent, and a field is written if it differs from either. The command line and MCP have no save.

**Test.** `ClientTest.aSessionsSaveWritesWhatDiffersFromItsOwnLastEdit`, and the two tests of saves in the Python client's `test_client.py`.

**Costs, and what was dropped.** A second save carries the row twice, and a session holds the rows that it has read. Turning the save into a `set` in the client was dropped at the design stage: both clients would need the rules for comparing values, and a repeat under the same key would be another request. What a handler changes is unknown to a session, and counts as somebody else's write.
