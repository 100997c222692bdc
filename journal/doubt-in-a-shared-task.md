# Doubt in a shared task

An MCP client that sends no `Unpick-Task` puts all of its conversations into one task. After a repair, the first to write is refused and reads again, and that
dropped the stale read. Another conversation then wrote from the old value, and nobody was asked (K113). The node gets the same bytes from one conversation
that has reconsidered, so it cannot tell. It can only ask.

| Option | Outcome |
|---|---|
| Refuse writes with no task | Sound. It stops every stock client, so it was rejected |
| Go on citing the stale read, and save the write | Tried earlier. No question came, since a replay knows other partitions' values only from the notices of its own repair |
| The same, with a retry of the action | By reading: the same reason |
| A decision with no repair, as for a failed call | Listings, statuses and the oracle would each need a case |
| Save it, with a verdict that asks | Chosen. A loss asks in the same way, and the verdict commits with the write |

The first refusal stays, since it prevents a wrong write. It also notes the read, under a second task that no header can name. Until that read is 23 hours old, each
write of the task carries an overtaken receipt, and its partition asks for a follow-up repair that raises `maybe-stale`.

## Cost

- A write with no task makes one more round trip, to list the notes. That was not measured.
- After a repair of one of its reads, all of such an agent's writes are asked about for up to 23 hours, also if it has one conversation. They are one group for each handler. The header avoids it.
- Each such write may start a small repair of its own. The question comes a moment after the write, and its outside effects leave meanwhile, as those of any write that is asked about later do.

## What stays

A read that has expired, or that a restore has lost, is still dropped for the whole task once one conversation has been told. No repair is known to have changed it.
To doubt those would put every write of every long-running stock client to a person.

That had gone further (K418). With an expired read, all that were halfway there went too, so another conversation's read of 12 hours ago was no longer cited, and a later repair of it asked nobody.
A shared task is still told of those, so that it is refused only twice a day. But they stay cited until they expire, and then go without a second refusal (`AgeingReads`). That costs one more round trip for a write that finds an expired read.
`CitingTest.aSharedTaskCitesAReadForAllOfItsLifetime_andIsToldOfItOnlyOnce` was seen to fail, and the next test shows what stays.

## What the simulator found

For a trial, its clients marked one receipt in four as overtaken. That is not committed, since it changes what each recorded seed does.

| Run | Failures | Cause |
|---|---|---|
| First | 103 of 146 | Listing a repair's decisions parsed the question's text as JSON. `export audit` failed in the same way on any repair with a `run-lost` question |
| Second | 10 of 150 | This question and `maybe-slipped` had the same mark, so a keep of one answered the other. And the oracle asked about an action whose input a person had already replaced |
| Third | 0 of 200 | |
