# A label is a name in the chain

With 500 agents on one bad model version, an operator had to keep their own list of who ran it and since when. Unblocking them made 500 repairs.

| Option | |
|---|---|
| The coordinator keeps who has which label, and expands an order | Tokens are made without it. An agent that runs two versions at once cannot be split by time. |
| A field of the record, and a new part of `Selector` | It needs a new record format and index, and blocking, slips, decisions and the oracle would each gain a case. |
| One more name in `via`, beside the grants | Chosen. No stored format and no rule of the engine changed. |

No principal can have `=` in its name, so the two cannot collide. What it gives up is "this agent under that label", and two labels together. The command line refuses the first, since it would read as narrower than it is.
Operators take no labels, because most of their orders record no chain.

Bytes on disk for each action of one replica, after 200,000 inserts by 500 agents that all have the same labels:

| Labels | Records | Index |
|---|---|---|
| None | 41.6 | 34.9 |
| `model=v7` | 42.0 | 37.0 |
| `model=large-model-2027-01-05` and `prompt=returns-12` | 45.2 | 39.1 |

Compression already removes nearly all of the text, so a dictionary of labels was not built. The Raft log has them whole: a byte more than their length.

Taking many names in one order found one trap: a plan to reinstate was discarded only if its *first* name was revoked again.
