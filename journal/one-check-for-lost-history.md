# One check for lost history

[Going back in time](going-back-in-time.md) was noticed by four checks (`Alignment`, `Witness`, `Vetting`, `Relay`) over two lists of leaders. Each new leader
asked every other partition how far it had got, every 150 ms, and each answer cost a batch and a confirmed read. With 400 partitions on six nodes, a start was not ready in 60 s.

## Options

| Option | |
|---|---|
| Ask 8 peers a round | Tried. 400 partitions were ready in 33 s, and 1,000 not in 60. The total is still the square. |
| Ask a peer on first use | A round trip, or a resend after 150 ms, for each pair after each election. A partition that went back to before it met a peer never asks it. |
| Have the coordinator announce elections | The square again, at every start. |
| Put the evidence in each message | Chosen. |

## The check

An envelope has its sender's stamp, and the last stamp that the sender has taken from its receiver. Until the receiver has echoed a new leader, that adds where
its last four predecessors ended. So the receiver sees by itself whether either history lacks something, and an ordinary election costs no message.
`NoticingLossTest` counts none between 64 partitions that all get new leaders.

A leader that lacks an echoed stamp raises `HistoryLost`, and **disowns** that stamp in its next messages, which lets the peer go on. Only then are the two's packets
renumbered. A parcel is now just an envelope with 256 leaders, so the relay's three checks and two stored tables are gone, with `Ancestry`, `Alibi`, `Witness` and `Parcel`.

When nobody talks, the host or the coordinator usually notices. For a loss that only a peer knows of, each partition sends an empty envelope to one known peer in turn, at most 200 a second
in the whole cluster. A partition that has found one loss pings everybody, since it may have forgotten whom it knew.

## What it costs, and what is left

- Each message has about 50 more bytes, and each batch stores the stamp of each peer that was heard. Not timed.
- If a whole leader is lost and only a peer shows it, the histories are taken to have parted at the last election before that stamp, by clock and by batch number.
- The first leader after the upgrade asks every peer once, since earlier releases did not stamp calls.
- The coordinator passes the same check, but still vets each report. A partition must not obey it until it has read that one's revocations, and gossip can have added to those.

## What went wrong

- The new timing made `SetbackTest` throw in 2 of 205 runs, both of seed 181. A redo's first job read the store before the last step of an epoch that had ended alone was committed. An epoch now closes only after that.
- A callee that went back too forgot the calls that it was to undo, and the caller had already disowned their stamp. The caller now repeats its loss in every answer.
- A replaced leader took each echo of its successor for a new loss, skipped a second each time, and spread that through its fetches, which wait for no commit. One simulated clock was 17 s ahead after 0.8 s. A leader that has found a loss now sends nothing early until that is committed.

## A message from before the loss was known

A leader that has lost history sends packets under old numbers until a peer tells it. Once it has disowned the lost stamp, the peer takes its messages again, but not those that it sent before.
That bound was only in the peer's memory. In seed 761319729774 (1 of 4,673) the peer changed its leader, and a copy of an early message came 90 ms late. Its calls ran ahead of those that were fetched again, out of their lane's order.
The bound is now stored with the last stamp heard. `HistoryCheckTest` fails without that.
