# N1501: A null or rejected query had no receipt

**Found** by an outside check of the clients, by a model. A credit that rested on "there is no such item" was never listed.

**Cause.** `Requests.answer` gave a receipt only with a text, and repairs told readers only of those answers.

**Fix.** Every query has a receipt. A rejection's travels in the problem document, and is wrong once a repair finds that the query would have succeeded. Both clients, MCP and the command line cite it.

**Test.** `EveryAnswerIsCitedTest`.

**Later.** N2260 did the same for writes.

**Cost.** A write that cites a rejection always asks its source.
