# A group that has gone back in time

A resume, or a restore from some of the folders, leaves a group with an earlier log than its peers have heard of. Every number that it had
issued since is then issued again: packets, terms, revocation versions, epochs and repair ids. No leader can tell this from its own store.

This is the design of 0.4.0. [One check](one-check-for-lost-history.md) has since replaced its questions between leaders, and [a question](a-loss-is-a-question.md) its probe and second redo.

## The rule

A leader that has been replaced also finds its peers ahead of it. The difference is that it cannot commit. So a leader acts on such evidence
by changing its state, and whatever follows from that leaves only after the commit, as all outputs do. No clock is involved,
and the same code serves a resume, a restore, and a majority that lost its disks.

That is not enough for outside effects. Every witness may have gone back too, and by the time that one answers, the outbox has sent. So the host also tells each leader
when its group was last resumed (`Machine.resumed`), and the first that hears of a resume counts it as a setback at once.

## Calls

| Option | |
|---|---|
| Notice an acknowledgement above the last packet | Not enough. While the callee is down, new packets pass the old number, and are then taken for repeats. |
| Stamp packets with their time | Wrong if the survivor's clock is behind. |
| Let the receiver rewind | A late message rewinds it again, so every packet and acknowledgement needs a round. |
| Ask before numbering, and let the sender jump ahead | Chosen (`Alignment`). No number is used twice, so late messages stay harmless. |

Each new leader asks every peer how far it has got, and holds new packets for a peer until that has answered. The place where it began to ask is stored,
since the next leader must hold the same packets.

Numbers in step are not enough: a sale was still not posted, or was posted with no sale. So the two histories are compared (`CallRecovery`, `SentCalls`).

- If the caller went back, the callee asks it which of its calls' parents are gone, and undoes those calls in a follow-up repair. Leaving them was
  the other option, but no revocation could reach them, and the client's retry would run them a second time.
- The callee then fetches the caller's calls, as repairs have left them, and runs those that its own history lacks. If it had lost them itself, their
  outside effects go to a person.

The first version renumbered the packets that were held, and named the last action that was kept. That was [wrong](bugs/N161-held-calls-run-twice.md):
the lost history may have sent those very packets. The caller now drops them all, and the comparison sorts them out.

## Plans

An epoch's links are not realigned, since nobody could make its lost messages again. Its packets and acknowledgements carry a stamp of their sender's
history, as do reports and fetched rows. Whoever takes them has each new leader vouch for the last one (`Witness`, `Alibi`). One that cannot has had a
**setback**. It tells the coordinator, which drafts again all that has published nothing. Until a peer has answered a new leader, that leader reports its packets to that peer as not received. Waiting for every peer was
simpler, but no repair began while two services took turns to be down.

A leader obeys only a directive that answers its own report, so the coordinator has heard of any setback by then. Until then it sends no repair message.

## Repairs

A partition may lack any part of the repairs after the last that it knows to be done, and its peers have published theirs. One **redo** covers them all
(`Redos`). It is the repair that was publishing, in a new epoch, or else an automatic one.

1. An epoch that had published a part cannot be dropped: a key's statuses go ahead of its rows. So each partition ends it alone, with its own low mark
   for a frontier. An action that waits for another partition's value is published as it is.
2. The redo's briefs have the rulings of all those repairs, in order. An action takes no verdict of a repair that has revised it, or of an earlier one.
3. Each partition goes through the actions that it has revised in those epochs (`Recheck`). It repeats their amendments and notices, and counts each call as
   withdrawn until its parent has offered it again. Recorded reads are not trusted.
4. The outside effects that this changes may have left in the lost history, so each awaits a decision (`maybe-sent`). So do those of a round of netting
   that a partition of the service may have lost. The round is given up, and later ones pass over its messages.

| Option | |
|---|---|
| Give the order again | Nothing changes where the repair stands, so no message reaches the partition that lacks it. |
| Take it back and give it again | Values and outside effects go back and forth. |
| Redo each repair by itself | A partition that is ahead would judge its actions under older rulings. |
| Realign the open epoch's links | A message that is made again can fall below the frontier that its receiver has. |
| Only repeat what the peers had sent | Misses a value that one repair changed and the next changed back, if two partitions went back to different points. |

Several repairs in one epoch give a serial replay under the same rulings, but not always the same questions: an action in question keeps its last run, and
the runs in between never happened there.

Nor does it see an effect that one lost repair changed and another changed back. So a **probe** follows it (`Probes`): a plan with the revocations, reinstatements and verdicts
of those repairs that no longer hold. A partition that went back asks about each step of every effect that the plan would change, and the plan is discarded.
Approved repairs wait for it. To deposit each repair's effects with the coordinator was the other option, but every ordinary repair would have paid for that.

## What others have built on lost work

Each setback says from which clock value on the partition may have lost actions, and always leads to a redo. If that has rulings, a second one follows with none.
In the one with none, every partition reads its own history from there (`LossScan`).

- A look-up or a citation of that partition is asked for again. If it differs, the reader keeps its results, and a person is asked. To repair it at once was [wrong](bugs/N465-honest-readers-are-repaired.md).
- A posting from that partition is undone if its sender is gone, as a call is.
- A posting to that partition is sent again. The outbox forgets what it has delivered, and a delivery can come any time after its action, so history cannot say which postings ran when. Each sender therefore keeps
  a copy under the position where it ran (`SentPostings`). The receiver queues them, and skips those whose key it has, at any age (`Reposts`).

A call that may have run before carries a mark, and so do the calls that it makes (`Delivery.again`). Beside the fetched ones, those are the calls that waited in the survivor's log,
and from each caller the first two seconds of those that were not acknowledged, or all from before the caller's own resume (`CallsInDoubt`). To mark all that piled up during the outage would ask about every one of their effects.

## The coordinator

It cannot wait for every partition before it takes an order, since a revocation must work during an outage. So its new numbers may collide with lost
ones, and comparing them proves nothing. Each directive carries a stamp of the coordinator's history, and a partition obeys a new leader only once that
has found the partition's last stamp in its own (`Vetting`, `Tenures`). Each report carries a digest of the revocation log, which gossip can extend too.

If either is unknown, the coordinator reads that partition's log, merges the changes that it lacks, and replaces every copy with the result. Where both
histories changed one principal, the stricter state wins. Drafts whose epochs collide start again. Each lost repair gets a record that says so.

A repair that is open here and has ended there gets the order `lost` too. If it was approved it is published again, but leaves the revocations as the log has them.

Giving the lost orders again was the other option. The log does not have a plan's range, and an unblock would have covered the work since.

## What it costs

| | |
|---|---|
| A partition's new leader | One round trip and one confirmed read with each peer, before its first new call to that peer leaves. One batch, one more round trip before it obeys the coordinator, and 150 ms if a repair message overtakes its vouching |
| Each report, and each message with fetched rows | A stamp of about 25 bytes |
| A partition that went back | It tells the peers that noticed of every changed cell from then on, whether they read it or not |
| A redo | It publishes nothing until every partition has been through its revised actions. An interrupted repair's counts leave out what it had published, and it needs approval again if it had a limit |
| The coordinator's new leader | One batch, and one round trip before a partition obeys it. 20 bytes stay for each leader |
| Each posting | One more stored value at its sender, with its payload, until history expires |
| Any setback | A redo, which needs every partition, and reads each one's history since the loss. Postings from before 0.4.0 have no copy |
| A callee that went back | It takes no calls from that caller until it has read the caller's history since its last call |
| Formats | New keys in value format 3, and new frames in link protocol 3 |
