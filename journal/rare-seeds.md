# The rare seeds

At 46880615, 29 of 12,000 fresh simulator seeds failed. Each was traced, with a log of every action, revision, outbox entry and request to a receiver.
After the first fixes, 26 of 20,000 others failed, and 11 of 6,000 runs that all had losses, mostly for new reasons. So there was no one root, but a long tail.
A seed repeats only at its commit. Those from 62000000 on ran on work in progress, so the tests are what is left of them.

## What a loss leaves unknown was treated as known

| Seeds | Wrong | Rule |
|---|---|---|
| 95000547, 61003403 | A hold that was `maybe-sent` passed to another action, which voided it again, or counted on it | What is in doubt after a loss is nobody's twin. This replaced three narrower conditions |
| 64003365 | A call ran again as withdrawn, so nobody was asked. A reinstatement then paid a second time | The doubt reaches to the last action that may be a repeat |
| 63004468 | A waiting call was withdrawn by a repair that its caller and the coordinator lost. It never ran | The callee notes each call that it corrects, and a redo asks for it again |
| 62002659, 63003260 | The coordinator forgot who had to net an epoch, or that netting was abandoned. Effects waited for ever | Taking over from a partition abandons the open rounds |
| 65008448 | The coordinator lost a follow-up that it had taken, so a call whose caller was lost stood | A partition keeps its requests until their repair is done |
| 63007799 | A new call named the packet that it must follow by a number from before the renumbering, and overtook it | No repair packet leaves until the calls' numbers agree |
| 62002295 | A reader that had not heard from the new leader took a lost receipt, after the redo had passed | A redo forgets what was covered |
| 77100831 | History expired just after a repair, which was then lost | What a repair changed stays for an hour. Past that, the question says so |
| 62004338 | A patch's release counted as missing, since the partition had lost its activation | The node's copy is enough |
| none | An order was lost if its lost caller was over 64 calls above | A redo climbs as far as its losses reach, and lists the order where it finds a caller gone |

Pairing effects in doubt only with each other would have kept moves in a redo silent. It was not built: a redo joins several repairs, so it would pair
a void of one with a send of the next, and go on with a key that the receiver has voided.

## Clocks

| Seeds | Wrong | Rule |
|---|---|---|
| 61005228, 61009689, 61011482 | Each election scattered a clock that was a second ahead by up to another second. With clocks two seconds apart that fed on itself: 6 s ahead after 0.6 s, and so past the outage | An election scatters only from 4 s on. A resume does if it is ahead at all |
| 95000719 | A replaced leader spread its skips | Mended before this work |
| 62004364, 63011701 | The time stepped back after a lease was taken, so a lost action lay before the loss | Taking a lease moves the clock |
| 61003011 | A posting sorted before its sender, outside the stretch that a redo reads | A posting moves the clock, as a call does |

**A limit.** Take two restores of one backup, with positions a day ahead of the clocks. Both see the same store, and the time bounds nothing. Whatever rule the first follows,
it can have counted any distance, and the second cannot know how far. Only a bound on the rate of positions would tell, and that means refusing writes for the day.

## With no loss

| Seeds | Wrong | Rule |
|---|---|---|
| 62000146, 63007612 | A kept run kept a revoked value. A trial was skipped as equal to the rejected replay, though its scan would have come from the record | Only runs without scans are skipped |
| 63011883, 63019059 | A new call went back to a later place that an earlier repair had given it, and pushed live calls after it. Rows then depended on the sequence of orders | A new call runs right after the live call before it, whatever places it has had |
| 5100298, 61001676, 61004892 | A call that moved to depth 33 kept its run | Crossing the limit either way judges it afresh |
| 5100790 | A failed call that came back as it was needed its code | It is asked about as it was |
| 63003608, 63010473 | An add that came back counted as missed only from the repair that took it away, though a set had wiped it earlier | From the first of the two |
| 63007733, 63008506 | A result outlived its booking, if its effect was with a person while its repair was withheld | Such an effect waits as withheld |
| 94000697, 63007134 | An order that names ids was carried out for some, if a colleague answered one between its two reads | All or none |
| 61005008 | While its release was missing, a payment went to a later one that could not read it | It waits |
| 70013155 | A patch ends at its deployment by the service's fastest clock. On a slower partition it also covered an action from after a rollback, and no release since then declared the mended code's kind | If no release since an action declares a kind, the last one before it counts |
| 95000648, and 9 of the 29 | Just after its code came back, a step in doubt was shown as `no-compensation` | It is `kind-missing` until it goes on |

## The checks were wrong

| Seeds | The promise |
|---|---|
| 77101172, 61000122, 62003058 | A lost repair had sent or voided something, and no redo changes that effect. See below |
| 95000240, 61001929, 64006392 | A keep holds whether code comes or goes |
| 62002155 | A call that only moves needs no code |
| 61005723, 61007446 | A new call follows the previous call in its lane, also one whose caller was lost |
| 61005887 | A revision has every read that it depends on. After a `run`, that includes the recorded ones |
| 61006355 | `read-lost` can rest on a replay's look-up |
| 62004004 | A lost write that changed nothing needs no question |
| 62004297 | A call that has moved has its orders where it is now |
| 63002817 | The steps of a lost history are asked about one at a time |
| 63002516 | A payload that is right again before its void need not go first |
| 63000660 | A person's word moves under the reference that its taker wanted |

**A limit.** A replica that is resumed before a repair has the same bytes whether or not that repair's payment left. If the redo wants the same change, a person is asked.
If it does not, since another write or the order was lost too, nothing names the effect. A copy of each send in a second group would help a resume, at a commit for every effect, and no restore.
So the question names the repair, and the checker demands that.

## Once effects could wait

[Holds](correcting-once.md) keep effects open for longer, which showed more.

| Seed | Root | Rule |
|---|---|---|
| 66005314 | A repair that a resume made start again counted only its last attempt, and listings skipped each partition with no count | A count that may be short rules out no partition |
| 66002868, 70000562, 70007121 | Nobody could release the effects of a repair that the coordinator had lost, or see them once a new one had its number | The same |
| 70008633 | A restored partition published before its first directive, when its outbox had not been told of the loss, and sent a correction again | The outbox keeps no copy of what is in question |
| 70009690 | A receiver's answer was dropped while its effect moved and its release was missing, so a result ran without it | It is kept until the code says otherwise |
| 66001096 | A round moved the messages of a stopped repair after its take-back, so a right mail was corrected and sent again | A round passed over a dropped change. That was [wrong too](effects-that-move.md#late-rounds) |
| 68002427 | An effect was closed when it handed over, and then had to reverse what it was handed | It stays open while a round may hand it anything |
| 66000708 | A question about a mail showed one to another recipient as sent | |
| 66003448 | A fix by hand was only a decision, which a reinstatement ended though what it fixed stayed undone | A repair that brings an add back goes by the sum of all repairs |
| 68000512 | A review passed every revoked set for each write before it | It notes what it has passed |
| 69000016 | A review passed every recent look-up for each set of their row | It goes by their ages, as a repair does |
| 69002907 | A citation that an amendment had ended counted as a lost read | Only look-ups count |
| 61011352 | Live traffic kept a repair's queue full, so it never took its messages | They get a turn whenever the queue has turned over |

The checkers now wait for a review that is being resent (66004849), know that an effect which was with a person does not wait (68001131),
give a loss time to be noticed (69005696), let a keep of a patched action outlast the return of its own jar (886585494029),
let a second reinstatement outlast the stop of a first (69000476), and let a fact that first runs in a repair depend on more than it read (68003148).

## Runs that were bent towards one feature

About 1,500 runs that all had stops, or expiry amid orders, or a resumed coordinator, found two wrong answers that 1,500 ordinary seeds did not.

| Seed | Root | Rule |
|---|---|---|
| bent | A repeated request's call lost its mark when the callee fetched it from history, as after a resume that the callee was ahead of. It paid a second time, unasked | History keeps the mark for every such caller |
| bent | An earlier repair's question took over a withheld repair's payment, and reversed it past the limit and past a stop | An effect takes nothing from a withheld repair that does not list it |
| 10229 | An amendment had offset a fix by hand, and the repair that changed it back did not list that fix | An add that gets its amount back also goes by the direction of that change |
| bent | The oracle took a waiting call for wrong, which a repair that was still publishing had withdrawn | It allows for that as for a changed input |
| 81012317 | A replay's scan took each stored row for one that exists. A missing row is stored while an outage holds one of its cells | It reads the row's first cell |
| 70013363 | In an outage, stored keys were loaded by the page. One was stored again before its turn, which restarted the pass, for ever | Keys are loaded only until one is due |
| none | A colleague answered an effect between an order's check and the rest | The check reserves its effects for 5 s. Partitions are asked in the order of their numbers, or two orders could refuse each other |

## The seeds from 140000000

Of 15,500, run while the fixes went in, 15 failed. Those after a loss are in [their own entry](second-losses.md).

| Seed | Root | Rule |
|---|---|---|
| 81020241 | Nobody may be let in whom a plan would revoke, but an approval could lapse after that check | It is checked in each step. The later order is discarded, or the revocation if all its principals are being reinstated. Always discarding the revocation would leave damage behind an unblocking, unseen |
| 140001494, 140103415 | A later round set aside or handed on what a withheld repair had moved, and its void left past the limit | A holding takes its withheld repairs along |
| 140400607, 140401344, 140402288 | A decision lapsed just after the review that had found it, and a mail waited for it for ever | A review passes over what is due to lapse |
| 140402919 | An answer on a plan stored no snapshot, since only that plan's patch gave its fact any code. It was asked again | The question's cause shows that it is a fact |
| 141001959, bent | Every reader of a cell was warned, long after a set had made it right. Their 10,900 questions kept the key's queue from emptying, so 14 actions took 40 s | A cell is suspect only up to its last write |

For the last, widening the fence when the frontier loses in long strides was tried first. It widened, and the seed still failed. Going by the draft's last entry alone passed the seed and was wrong,
since a set that only ends a difference is not counted there.

A repair that was overtaken kept a cited answer that it had asked for before the overtaker changed it, and so left no decision (140800003). Rebasing now tells of answers again, as it does of rows.

A repair that a resume cuts off publishes even the actions that still wait for an answer. That took their earlier decisions off the list, though no revision had settled them (140803089).

Six checks were wrong: the oracle's step 2 ignored the snapshot that step 1 ran on (140100147), and it knew a fact only by today's jar (140400731). A write that no longer wipes a counter was taken for a fix (140002431).
A correction was judged by a repair that came after it had left (140301139). A withdrawn call's reversal was taken for an orphan (140501044).
A question that lapsed before the simulator had seen it did not count as left (140803433).

Three failed for known causes: 140400236 and 140502460 for `WorkIsLinear`, and 140401229 as 70014504 does. Seed 3060014, a plan of amendments that expiry had passed, passes. 70010989 still costs 3.2 times as much for each unit, where 3 is allowed.

The seeds from 150000000, at bfa20611, found these:

- 150001386: a redo never ended. A partition went back with an epoch that only a peer had told it of, and sent nothing in any epoch up to that one. The coordinator had gone back too, and counted from lower down. The stray epoch still stays open until the coordinator's numbers pass it.
- 150002171: a decision's question changed between an order's two look-ups, and the order was refused as malformed. It now counts as no longer open. Only the seed shows this.
- 150000937: the oracle wanted `handler-missing` from a repair that only asked `maybe-slipped`, which needs no code.

## Open

- **The 20,000 seeds from 150000000**, at bfa20611, had 13 failures. 150000937, 150001386 and 150002171 are mended, and 150004635 is below. These are not traced, and have no test:
  - 150007498 and 150017054 fail `StateEqualsSerialReplay`, and 150012720 fails `OnlyTheClosureChanges`. They were wrong answers: N1113, N1107 and N1110. In the first, the engine and the oracle give different inputs to a call that exists only in a replay.
  - 150005758 fails `RightRepairsVerify` on the before-image of a blind write, as does 712293142688. With that one check off, both pass all the others. So `verify` is the likelier to be wrong.
  - 150010473, 150019736, 150019787 and 150019928 wait for an absent service that cannot reach them.
  - 150005646 fails `EverythingEnds` with work that has no bound.
- **A reinstated reader of a lost write is not asked about** (150004635). Only a redo finds `read-lost`, and it passes over what is cancelled. A cancelled revision would have to keep the finding, or later repairs would have to know each loss.
- **771300586**, at 63cfa9c3, waits for an absent service that cannot reach it. Its action inserts into a scannable table, as in 70014504 below. It was not traced further.
- **`WorkIsLinear`** (61002227, 63005674, 63014124): the known square of a deep chain's positions.
- **Plans of many amendments on hot rows are drafted again and again** (65004993, 68001978). Three of them took 220,000 executions for 3,000 actions. They end, and are right.
- **The 20,000 seeds from 70000000**, at c2d50f27, had 15 failures. Nine are mended above, and two in [late rounds](effects-that-move.md#late-rounds). These are not:
  - 70014504 waits for an absent service that cannot reach it. No index term finds the direct inserts under one key, so `KeyActions` supposes the worst.
  - 70003749 and 70010989 exceed a bound on work. The first passes at cc9e579c, and is not traced. In the second, two partitions look each other up, so the long history visits an action three to six times. No one search grows.
- Seeds 1019, 1168 and 1271 pass at cd759d96, the commit that noted them. They had failed on uncommitted code. What they showed fits 61006355, 62000146 and 63007799.

## Checks that were wider than their reasons

| Check | It excused | Now |
|---|---|---|
| `tells-of-left` | Any, once anything was left | It must name an effect that a person left |
| `ProviderCheck` | Early sends for ever, once a payload was right again | Only until what that payload replaces is taken back |
| `LostRevisions` | Every lost change, if the coordinator went back | A question must name that partition's loss |
| `Trial` | A keep of what a run without its code gives | Only if one of the action's repairs may have lacked that code |
| `StateFollowsOrders` | No loss reached back to the traffic | It does |

One is left:

- `OutageCheck` gives a listing 30 s. It gave 3 s, and failed on an overloaded machine. The promise is 2 s.

## Open on 7ac0bac3

Of 2,000 seeds from 79704965270, these failed.

| Seed | Check | It says |
|---|---|---|
| 79704965719, 79704966268 | `EffectsOutliveDeployments` | A result stands for what was voided. [Mended](bugs/N2220-result-keeps-voided-booking.md) |
| 79704966629 | `CellsSwitchWhole` | [The simulator judged two repairs in the wrong order](bugs/N2200-repairs-judged-out-of-order.md) |
| 79704966319 | `OutagesHoldUpLittle` | [A waiting replay held what it had only read](bugs/N2201-waiting-replay-holds-its-reads.md) |

## On 9059a1d5

Of 1,500 seeds from 532105204507, 532105205715 failed `RelapsesAreCounted`. [The check was wrong](bugs/N2320-equal-results-taken-for-a-relapse.md).

## On c9a8163f

| Seed | Check | It says |
|---|---|---|
| 761319725752 | `RelapsesAreCounted` | [The check was wrong](bugs/relapse-check-and-overtaking.md) |
| 222998726231 | `WorkIsLinear` | No answer is wrong: the oracle passes all three of its histories. Unrelated rows shift positions and numbers, so that history is another one, and its replay has a loop of 32 new calls that the short one lacks. Each call of such a chain takes a round and an entry of its own, about 5 KB of log. That is the known cost of deep chains, so the seed still fails |
| 179679793361 | Not noted | It passes on c9a8163f with each of the five options and with none, and on 44460707. Nothing says what it once showed |
