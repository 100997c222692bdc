# Publishing in an outage

The frontier was one minimum over all partitions, so a silent service held every repair. With one away for a minute, a repair of 10 s took 70, and the bad tariff was served all that time.

## Simpler rules

D is the absent service. Each wrong rule is a planted fault.

| Rule | Why not | Fault |
|---|---|---|
| Take D as recorded | Stock is 5. The agent adds 10 here and takes 10 through D. We show −5, and later 5 | `absent-stands-as-recorded` |
| Switch every final action | The same: undoing the +10 is final, but its cell is not | `final-action-switches` |
| Learn calls and writes | The agent's flag kept D from ever making a call, which its replay then makes at last night's position | `calls-are-learned`, `writes-are-learned` |
| Ignore citations | D changes what an author had read, so a published re-run goes back to its old results | `citation-holds-nothing` |
| Mix rounds | A frontier holds only with the reach from the same reports | `old-reach-new-frontier` |
| Count D's packets | One that waits for D holds everybody | `absent-message-holds-all` |
| Reach by service, or by field alone | Safe. But in Tidewell billing reaches `status`, `addLine` reads that and writes lines, and so no line is free | |

Reads can be learned, since only an action that is held already reads anything new. The calls of a partition must be known while it is away, so the coordinator stores them, and a release that adds one waits for that.

## Choices

| Question | Chosen | Instead of (argued) |
|---|---|---|
| How many frontiers | Two: the old one, and that of the partitions which are not silent. Any choice of the absent is safe, so no round is stored, and a healthy repair has none | One for each handler and field, in every repair. Each directive would carry the graph, and every switch would need a walk |
| Switching a part of a key | One more segment, which empties the published entries. The others are flagged, since what they first read is no longer what history has | Keeping the draft whole over patched rows. Later live actions would record values from neither history |
| Finding a key's actions | The terms of the key's own row and scans. Only an action that touches neither gets a new term | A term for every action, at a cost to every write |
| Scouts | None during a round. A wrong guess can change what is out of reach | |
| An idle reader of a held cell | Its source wakes it with a notice | Keeping all awake. Each would then hold the repair if it went down next |

## Measured

`lab bench outage`, 32 cores, the full night, 25,000 writes a second. Each figure is one run, and all were right. The quiet repair took 4.9 s, in the first row's run.

| | `rest_right_s` | `lines_right_share` | `done_after_return_s` | `turns` |
|---|---|---|---|---|
| Billing, the rule alone | 3.9 | 1.0 | 13.9 | 7 |
| Billing, with the changes below | 4.7 | 1.0 | 8.6 | 5 |
| Notifications, likewise | 6.9 | 1.0 | 5.9 | |

Traced runs on a contended host, with only the last of these changes, took about 15 s and 9 turns. The changes were not timed apart.

- Billing came back and drafted 2,500 actions a second. A new process had no usual delay to compare with, so any delay took its [budget](repair-budget.md) to the floor. It now has 30 s to warm up.
- Its backlog of calls ran on keys that were final and about to switch. That gave them newer drafts, which waited for the next absent service. Such calls now wait for the switch.
- A new leader counted packets as on their way that their receiver had long reported, and so waited for that peer.

Four turns would need a returning service to hold all its backlog until it has taken its repair messages. Otherwise those calls get drafts above the other service's last mark. We did not want that after every restart.

## What went wrong

- A partition that heard the coordinator, but was not heard, published on the others' marks. The simulator found it.
- A leader with an older cluster file threw on an absent partition that it did not know. A fault run found it.
- The first generated applications were so tightly knit that 300 seeds published 880 revisions in outages. Even with sparser ones, 150 seeds missed 11 of 24 faults. `PartialRepairTest` has a story for each of those.

## Left for later

- **Outside effects by service.** The outbox nets, reviews and releases by epoch, and a rebooking needs a follow-up repair, which cannot overtake. Once repairs run side by side, let a service that `Exposure.isNone` clears end its part as an epoch of its own. A limit then has to be judged on an incomplete count.
- **Repairs side by side, and bulk drafting.** `core.reach` reads no store and knows no epoch. `HeldCells.take` wants a key's actions in order, which a one-pass draft has anyway. `Report.survey` assumes that one epoch applies.
- **A gap.** A call that exists only in a replay, and that no release of its time takes, runs the first later one that does. If that is deployed during the outage and declares more, an action can be published twice. So a published action is judged again if its input or reads do change.
- Learned reads are never forgotten, and all answers of a service count as one field. Both only hold more than they must.

## A healthy cluster

`night --history 0 --no-references` on 32 cores, in turns, all right: 4.2, 4.9 and 5.2 s at `72556fbc`, against 4.5, 5.1 and 8.7 s at `eb0069d9`. The host held up the last pair.
