# Agents that polled their decisions during an outage crowded out other calls

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** Each held a permit while it waited for the dead partition. It now gives that back. See [the fix that it followed](N109-mcp-outage-crowds-out-others.md).

**Test.** `McpTest`.
