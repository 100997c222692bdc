# N1014: The fix for a hung handler could not be deployed

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The stuck node's replica came back `failed`, so the fix never became active.
- **Cause.** A deployment restarts a node within its process, where the stuck thread never closed its store.
- **Fix.** A node that stops closes such a store from another thread.
- **Test.** `StuckCallTest`.
