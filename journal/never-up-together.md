# Two partitions that are never up together

Packets went only from leader to leader. So a repair waited for ever while two services that owed each other messages
[took turns to be down](bugs/K41-outages-hold-a-repair.md).

## The relay

While a repair is open, the coordinator tells the partitions which peers are silent. Each that has repair messages in common with one leaves a **parcel** for it:
its unacknowledged packets, of calls and of each epoch, and its own acknowledgements. The coordinator's `Depot` keeps the last parcel of each pair in memory,
and delivers it when the receiver is back and the sender is silent. To the links that is a slow network, so the frontier's rule is as it was.

## Why a parcel carries a proof

This was the design of 0.4.0. Every message [has such a proof](one-check-for-lost-history.md) now.

[Going back in time](going-back-in-time.md) is found by questions that only the leader that asked may use the answer to. With turns, that leader is gone before
the answer comes. Storing the question for the next leader is wrong: a store that has gone back has the question too, and would take an old answer.

So a parcel needs no answer. It lists its sender's last 256 leaders, each with its last batch (`Ancestry`), and its receiver checks it alone (`Relay.open`).

| Check | Without it |
|---|---|
| Its history includes the last leader that asked the receiver or sent it a parcel | A copy from a lost history is taken after the sender has begun to use those numbers again |
| The receiver's calls are all ones that the sender is sure of, or came in parcels of this history | New calls that are numbered like lost ones are dropped as repeats |
| Each end's history includes what the other's `Witness` has heard | Drafts rest on lost repair messages, or an acknowledgement counts for other packets |

The receiver remembers which calls came in parcels, and says so before it answers a question. Otherwise the sender would find it ahead, and take that for a loss.
A new leader does not believe a silent peer's report of its packets, so it now believes it as far as a parcel has acknowledged them.

## What it costs, and what it does not carry

- A question from a new leader costs its peer one batch. A partition stores 15 bytes or so for each of its last 256 leaders.
- A partition leaves at most 4 MiB or 4,096 packets in a turn, and the depot holds 16 MiB. A longer backlog takes more turns. A parcel that waits for long [is stored](bugs/parcels-die-with-the-coordinator.md).
- Two partitions must meet once after either has lost something that the other had heard.
- A look-up is not relayed, since its answer must be fresh. Nor is an `into` posting, which is a request. Those wait until both are up, with or without a repair.
- The outbox's link and reviews' leads were left out at first, and [are carried now](stored-reviews.md#the-relay).
