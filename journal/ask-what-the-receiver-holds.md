# After a loss, ask what the receiver holds

## The problem

[A loss was a question](a-loss-is-a-question.md) about steps: did this void leave? Its keys were worked out from step numbers, which a loss winds back, and it ended when a person closed it.
A void then named a key that lost repairs had replaced (N2401), and a new booking left under the key of a lost one (N2550). A model's study showed both while the question was still open, with every answer true.
Four mechanisms had grown around it: detours, presumed keys, doubted rounds, and a closing step that parsed the question's text.

## The rule

No repair's step is planned for an effect from before a loss until a person has said what stands of it. New keys contain the leader's tenure. Closing the question ends nothing.

| Option | Outcome |
|---|---|
| Keep the doubt about steps after the question is closed | Tried by the study. A person answers truly about each step, and the result is wrong |
| Skip key numbers at a loss | Tried for 0.6.0. It charged a card twice, since nobody was asked whether the charge stood |
| Ask once for each effect | Sound, but it asks about every repaired effect until the old history has expired |
| Ask only about what the coordinator lists | Sound only if the coordinator has lost nothing. A backup always lags, so it fails for every restore |
| Replay the receiver's log of requests | Not built. Neither an adjustment nor a correction can be turned back into what then stands |
| **Ask once for each effect, and let a stored statement for a kind answer** | Chosen. `--others unchanged` is one word for a kind, and a file lists the exceptions |

A statement is stored by reference in each partition, and is read when an effect next has work. So it needs no pass over history, and serves repairs that are ordered later. The next loss ends it.
The study would go by reference alone. That fails for two payments to one customer, and for an effect that a lost repair had moved: both actions would claim one booking, and one would void it. So lines are told apart by their keys, which name their effect.

`maybe-sent` keeps its words, so programs that answer step by step still work where one step is in question. Where a second repair has changed the effect, `happened` could mean "it is there" or "it is right". That case has a cause of its own, which takes only `holds` and `leave`.

## Wrong guesses

`RandomResumesTest` now also loses repairs, and found each of these.

| Guess | Seed | What happened |
|---|---|---|
| A repair's open step can be repeated under its key, as a live one is | 9 | The lost history had dropped it, and voided the same booking under another key. The question now takes the step's place |
| So every open step can be dropped | 719 | One had been handed over in doubt. Its key named another effect, so nobody claimed the booking |
| So every step under another's key must go on | 2493 | A void that was called lost had been made by a third effect. Only a send in doubt goes on |
| One line with the right payload confirms a record | 4069 | It was another effect's. A known key has to match |

After those, 10,000 seeds passed with and without lost repairs.
A redo used to put effects in doubt in partitions that had lost nothing. They know what they have sent, so that went.

## What it costs

The outbox has grown by about 500 lines, although the four mechanisms went: statements and their input are new. An untrue `send` now doubles a step even where the receiver deduplicates.
A posting of an earlier action counts as a possible repeat until that action expires, so what its handler sends outside is asked about, if its partition has lost history too.
A statement touches no settled effect, so a plan that was drafted before it kept its sums. Each open draft now goes through its forecasts again, a page in each batch.
A live effect's first send is still repeated unasked where its receiver deduplicates. If a lost repair had replaced it, both stand until that order is given again, and `holds` then takes both.

## A service that is deployed after a restore

Nothing in a restored cluster shows whether such a service ran in the lost time (N2551). The coordinator now sends its last restore with each directive, and a partition that has never served takes it as its own.
A service that really is new pays with a question, a gap in its serial numbers, and a day of decisions about requests with undated keys.

## What cannot be done

Each proof gives two histories that leave the same bytes everywhere, and that call for opposite acts.

**Naming a step that every store and the backup have lost (K128).** Let A be a history in which, after the cut, a repair is ordered and voids a booking. In B nothing happens after the cut. Both lose everything after the cut, so all stores and the backup are equal, and so is all that Unpick does next.
Naming the void is false in B, and silence omits it in A. Only the receiver differs, so only it can be asked. The rule above does so before the next step. Until some repair changes that effect, it stays as the lost repair left it.

**Judging what a lost order has changed (K166).** In A an operator amends an action, a partition publishes that, and the coordinator loses the order. In B the operator gave another amendment, the engine wrongly published the results of A's, and the coordinator lost the order.
The partitions hold the same revision, and no store has either order. `verify` would have to sign A and refuse B, from equal input. So it says `incomplete`.

**A step that is doubled by an untrue `lost`.** In A the request never arrived, and the receiver has kept an error under its key. In B it arrived, the answer was lost, and the person is mistaken. Unpick has seen no answer and the word `lost` in both.
A needs a new key, or the payment is never made. In B a new key pays twice. The same holds for an untrue `send` or `holds` after a loss.

## A handover that one side has lost

See [its own entry](recalling-handovers.md).

## The run of restores

Seed 203766558661626 had ended with a correction that was "waiting to see whether an open decision concerns it". The run took the cluster to be at rest when its backlogs were empty, and those count only effects that are in a lane or delayed. So it could stop the nodes during a review.
It now waits until each pending effect waits for a person, and fails if that takes three minutes. That shows how the failure could arise. It does not prove that the review was not stuck that time, since a seed does not fix the timing of real nodes.
It also counts approvals that no restore explains, and discarded repairs. The first version of that counted the two records in which restores note their lost orders, and so failed a right run.

## A total that a failure had split

A check of clients' records (seed 532237) ended with 0 at a provider, where 250 was right. A payment of 1,982 had been adjusted by 1,732, and that had bounced. So the effect stood for 250, and a second entry for the share of 1,732.
After a resume the second was asked about, the operator truly gave the total, and all of it was refunded.

| Option | |
|---|---|
| Ask for the share | No receiver knows it |
| Give the entry the total less the other shares | A share can then be zero or negative, and money goes both ways |
| **The first entry takes the total, and the others end** | Chosen. It asks what any of them asked, and is listed again if it now has work. The answer is refused while one of them has a step in doubt |

`RandomAdjustmentsTest` had no resumes. With them, and stories beside it, two more forms showed:

- `holds` counted the whole old amount as taken back. If the adjustment then bounced, 1,000 was refunded in place of 750. Now only the difference counts, and nothing if another step back has to follow: seed 8097 of 10,000 had that with a full reversal.
- A kind that is not adjusted has the same split after a failed reversal. Whoever listed both charges had one taken back twice, or the right one taken back. A thing whose key another of the effect's entries holds is now left to that.
