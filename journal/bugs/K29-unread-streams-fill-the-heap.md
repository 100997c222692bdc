# Unread streams with no token filled the heap

- **Found by.** A reading of the code, then reproduced by an outside check of the clients, both by models.
- **How it showed.** 80 connections each sent 1 MB of two-byte lines to `/v1/stream` and did not read. A default node exited within 30 s.
- **Cause.** A stream made a result for every line of a chunk before it looked at its limit, and no allowance counted refusals or what a
  paused stream had received. A batch whose results were not read also kept its body's room for good.
- **Fix.** A stream stops in mid-chunk at 1,024 unwritten refusals. While it is held up it takes 1 MiB from an allowance for the node, and
  is cut off if there is none. Refusals and a batch's lines count too, and an unread batch makes way.
- **Test.** `RequestStreamTest`.
- **Costs and what failed.** A default node keeps 32 streams that are held up at once. Clients retry on a new one.
