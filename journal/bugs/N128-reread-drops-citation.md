# Reading a field again made a session forget its first read

Found by an outside check of the clients and connectors, by a model. A session read a bot's price, read it again after a person had changed it, and paid out the difference. Revoking the bot asked nothing. A save of the first copy could also bring a revoked value back.

**Cause.** Both clients, and the command line's `ReadLog`, kept one receipt for each request. MCP keeps none: its caller passes them.

**Fix.** A read is now known by its request and by what it showed. Of equal ones the first and the latest are kept, so that polling an unchanged row costs two receipts. One between them that showed the same value is not cited.

**Test.** `ClientTest.aSessionStillCitesAValueThatItHasReadAgain`, `CommandsTest.aWriteCitesWhatItsUserHasRead`, and Python's `test_a_write_based_on_a_repaired_value_comes_back_as_a_decision`.

**Costs, and what was dropped.** At first, reading again no longer cured a stale receipt (N229), and a session that saw more than 256 different things had its writes refused (N223).
