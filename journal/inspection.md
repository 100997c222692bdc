# What operators read, and how decisions are made

## Queries share the partition's thread

A partition has one thread, and drafts exist only in the leader's staged state, so a query has to run there, between
live writes. The night has over 500,000 effects, and an agent can have millions of requests.

Each query gets a budget of 384 record reads, with large payloads charged by size. When it runs out, the answer carries a
cursor. The node loops (`core.inspect`), and ends a page after 64 queries even if a filter has found nothing. The price is
that a page can be short or empty, and that a whole listing costs a round trip and a leadership check for each 384 items.
The budget is a count, not a time, because the core has no clock. It was chosen by estimate and has not been tuned.

Reading a follower's store on another thread would keep queries off the live path. It was not built: it cannot see a
plan's newest drafts, and a status could seem to fall between two replicas.

Most listings go partition by partition, since merging by position makes every partition read ahead for every page. Only
a principal's requests are merged, because picking the first wrong one needs time order.

A bounded scan for examples would miss a rare handler behind 90,000 edits. Each
listing entry already had a mask that its B+ tree can skip by, so the handler's hash took one of 48 spare bits. Two
handlers can share a bit. Filters check the record, so only an example can be lost that way.

The fan-out is pure and blocking, so the test kit runs the same code as a node does.

## Drafts are not listed as effects

A draft can vanish when a late message arrives, and the promise is that a listed effect is never dropped. So an approved
repair lists only what is published. A plan lists drafts as `pending`, with a separate `planned` status.

## Deciding a group that is still growing

A plan follows live traffic, so its groups grow while the operator reads them. A hash of the whole group would refuse
nearly every order, and no check at all would decide items that nobody saw. One cut-off clock for the group is not enough
either, since partitions are counted at different moments. So `seen` holds, for each partition, the last clock shown and
the sum of those members' hashes. Later members are left out, and changed ones refuse the order.

The node expands a group into verdicts, so a retry expands to something else, or to nothing. The coordinator would call
that a reused key. The key is therefore tied to the order as given, and an order with no verdicts asks which repair has it.

Replacing an input is a write. A revoked agent could have written through its older open decisions, so partitions refuse
its questions about decisions.

Using the console showed that "undo all 10,000" had no way back. `reopen` needed nothing new in the engine: a verdict to
keep that has seen nothing replaces the earlier verdict and holds for nothing, so the action asks again. That was meant to
cover replacements too, and the test showed that it did nothing to them: a keep inherits an earlier replacement, and the
last run that a doubt keeps would be the replaced one. So `reopen` leaves them out and says so.

## Finding the agent

Nothing lists principals: tokens are stateless and the index is hashed. A table of principals would cost every live
write, so the console samples history instead, and looks a whole name up in the index.

The first sample read 16 records at each of 32 even moments. On a loaded night, where requests come in bursts, it gave
the pricing agent 0.4%, though it had made 9,593 requests: a moment in a lull always
finds the start of the next burst. Runs now start a random while into the burst, over six rounds. On a night half that
size it gave 2.1% and 2.4%. The sample is still even in time and not in count: 10,000 requests sent within seconds showed
as 0.6% and 0.2%. It ranks principals, and does not count them.

## The console

Plain modules and a ten-line element builder, with uPlot from a WebJar for charts. Strings only ever become text nodes,
and the content security policy allows no inline script. `JSON.parse` would show 1.10 as 1.1 and round large integers, so
the console keeps each number's source text, and refuses a browser that cannot.

Found by looking at it on a real cluster:

- The first graph drew edges straight. The carrier's edge to its bookings passed behind billing, and seemed to come from
  there. Edges now get a lane in every column that they cross.
- A decision on a plan starts a redraft, which redrew the tab and wiped the confirmation.
- The count of what is left to a person omitted outside effects: 100 were shown, of 215.

Every query was also run over the histories of 119 simulator seeds. Nothing threw, and listings matched the tallies. Of
6,901 `why` paths, 6,894 ended at a ruling. The other 7 were in runs that had jumped past the retention window, and said
that earlier steps had expired. 33 of 798 decisions showed no changed value. Guards and scans record none, so flipped
guards and phantom rows are now shown. A changed answer of a handler is still given only as a sentence.
