# MCP calls to a service that was down crowded out all others

- **Found by.** An outside check of the clients, by a model.
- **How it showed.** With 1,500 agents retrying a service that was down, a quarter of the reads of a healthy one, and of the operator's
  listings, were `overloaded`.
- **Cause.** Each call waited 3 s for a leader while it held one of the node's 1,024 permits for running endpoints.
- **Fix.** A tool gives its permit back while it waits for a group. The transport already bounds what waits for each group.
- **Test.** `McpTest.callsThatWaitForAGroupWithoutALeaderCrowdNothingOut`.
- **Found in the fix** by an outside check of the fixes, by a model. Agents that polled `GET /v1/decisions` still held the permits. Those
  endpoints now give them back too, for agents and staff.
