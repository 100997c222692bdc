# K113: Conversations that share a task hide a stale read from each other

**Fixed in 0.7.0.** Such a write is saved, and awaits a decision: see [the decision](../doubt-in-a-shared-task.md). The rest of this file tells of 0.6.0.

**Found** by a model that read the known issues. One conversation is refused and reads again. Another then writes from the old value, unasked.

**Cause.** Without `Unpick-Task`, nothing in a request says whose it is.

**Why the node cannot mend it.** It gets a read, a write that it refuses, the same read, and a write. From one conversation that is what the manual asks for, and the write must be saved with no question. From two, it must be refused or asked about. The bytes are the same.

**Tried.** Two patched builds kept the stale read cited where a task has no name.

| Attempt | Result |
|---|---|
| It is never dropped | The test below passed. All four other cases that were run failed, since an agent that read again never wrote again |
| Its write is saved all the same, to be asked about | It was saved, and no question came. Only a repair asks, and that one was over |

| Other options (argued) | How it fails |
|---|---|
| Each write repeats a code from the refusal | Sound, but a program that reads again as the manual says never writes again |
| Refuse writes that name no task | Sound, but it stops every agent without the header, with no repair at all |
| Tell them apart by `Mcp-Session-Id` | 2026-07-28 has none. Some clients open one for each call, and others share one |

**Test.** `McpCitingTest.eachConversationThatSharesATaskIsToldOfAStaleRead`, expected to fail.
