# Resuming from a leader that had been replaced

## The problem

A check of clients' records on real nodes found a bill without its order, and no question. The survivor of a resume had been the leader. It was cut off at 16.75 s, the others elected one that ran actions from 16.99 s, and the old one
went on appending until 17.35 s. The resume committed that tail, and dated the loss from its end. So nobody looked for the calls of actions that were lost before then.

The engine assumed that a survivor's log is a prefix of the lost one. The simulator only ever resumed from a prefix.

## Options

| Option | |
|---|---|
| Date the loss from the last election | A leader of a month puts a month in doubt |
| Have peers remember where each leader's log began | Exact, but it needs a witness, and new stamps |
| Write a batch whenever a ceiling has committed | Exact on an idle partition, at twice the batches |
| **Store the highest clock ceiling that the leader knew to be committed** | Chosen. It joins a batch that is written anyway, at most once for each ceiling |

Every other leader starts at or above a committed ceiling, so no lost action is below it. Under load the ceiling is ahead of the last action, and the loss is dated as before. After an idle time it begins one write earlier than it need.
A restore's cut has only committed batches, and keeps its exact time. So does a loss that a peer shows with the stamp of the survivor's own leader.

## Checks

`ReplacedLeaderTest`. In seeds with deposed leaders, the simulator now cuts a leader off, lets clients go on writing to it, and resumes from its replica.

## Two actions at one position

The first run of that found more, in 4 of 160 seeds. Past the committed ceiling both leaders issue positions, so an action of the tail can have the position of a lost one. At 2,000 actions a second that is one in 500 of the tail.
The lost action's call then passed for the kept one's, and the kept one's own call never ran.

| Option (argued) | |
|---|---|
| A [lineage](lineage-in-positions.md) for every leader | The one complete answer. Every id would carry one from the first handover on, with up to four more bytes for each stored position |
| A leader runs nothing past its committed ceiling once commits are late | It stalls a cluster whose commits take over 125 ms, and misses the first write after an idle time or a pause |
| **Compare what was sent, and ask** | Chosen. It costs nothing without a loss |

A receiver now sends a digest of each call's or posting's input with its question about the sender. If the action at that position is from the lost time and sent no such thing, the receiver's action awaits a `run-lost` decision (`Namesakes`).
Its text names the kept action, whose own call Unpick does not make for it. A lost repair can also have changed an input, so the call is not undone unasked.
The simulator's checkers know an action by its position, so it drops a tail that collides. `aPersonIsAskedIfThatLeaderHasUsedALostCallersPosition` has that case.

## One request in both

Seed 1101 then paid twice. A client that the old leader did not answer repeated its request at the new one, which paid. The resume kept the old leader's run, whose payment left under another key.
The first fix took the tail to begin at the committed ceiling, and the seed still failed: that ceiling bounds the lost actions, but the tail begins up to a lease below it. On real nodes the same mistake left two of a tail's calls unsent.
So a loss that another leader's stamp shows now begins a lease earlier. The open effects of the tail's actions now await a person, as those of a repeated request do. That happens only once a peer shows the stamp of a leader that this history never had, so a resume from a follower asks nothing more.
The coordinator is always such a peer, unless it was resumed too: no leader sends anything before it has answered.

Such a skipped call also kept a later redo from ending, since an amendment waits for its call to run. `andInWhatItDidJustAfterItWasCutOff` showed that before the fix.

## What real nodes then showed

- The comparison of inputs first covered the whole lost time. While two losses are open that includes all between them, so 22 postings that repairs had corrected were asked about. It now covers only a replaced leader's last actions.
- The tail's calls run after the resume, behind the calls of later actions that are lost. A replay's new call was placed by a search that stops at the first later caller, so it ran before the tail's. Such calls now have an index term of their own (`LateCalls`).
  The oracle had the same belief: it blamed the lost calls for overtaking, and let a new call follow one of them.
- Both leaders count serial numbers on from the same one. So a number that a lost action was given can also stand on one of the tail's. No survivor knows which.

## The tail is always in doubt

Three wrong answers were left, found by reading. `ReplacedLeaderTest` then showed each: with the coordinator and the ledger resumed too, a tip was paid twice; two bills had number 2, and nobody was told; a namesake's own call never ran. A fourth turned up: a call of the tail paid again unasked, even with a witness.
All came from waiting for a witness, and curing a collision afterwards. The rule is now: **what a leader does before it knows that its batch is committed, it does as if it had been replaced.**

| It gives out | Then |
|---|---|
| A position past its committed ceiling | It is odd, and in one of 16 classes that its term selects. All other positions are even. Every 16th term begins a lineage. So no two leaders share a position, and `Namesakes` and its digests are gone |
| An outside effect, or a call that may lead to one | Each batch says from which action on those were still uncommitted (`LogTail`). A resume asks about them, witness or not. That is the batches in flight, where it was a whole lease |
| A serial number, live or in a repair | The same record has the numbers, and `history-lost` lists them |

| Rejected (argued) | Why |
|---|---|
| A resume drops what its survivor did not know to be committed | After a power cut that is acknowledged writes, which the survivor has |
| Make the namesake's call under the same identity | Amendments, effect keys and orders by id would still confuse the two |
| One class for each term, for all positions | With 16 classes a partition has 62,000 positions a second. Now it has 500,000, and 31,000 only while its ceiling is late |
| Each new leader skips serial numbers | Every failover would leave a gap in every sequence |

**Why serial numbers can only be listed.** Take a survivor whose last batch issues 7. In one world that batch was committed and its client has 7, so the action must keep it. In the other a successor gave 7 to a lost action. The survivor's disk is the same in both.
To keep the two apart beforehand, a successor that lacks the batch must leave out every number that its predecessor may have issued. It cannot know that there was none, so each failover would leave a gap. That price was [later paid](reserving-serial-numbers.md), and the list is gone.

The costs: about 20 bytes in a batch that has calls, effects or numbers, and after 16 elections a partition's ids have a lineage. The simulator no longer drops a tail that collides.
