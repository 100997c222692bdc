# Journal

Why Unpick is built as it is: each problem, the options, their numbers, and the wrong guesses. Figures here are those of
their day. The current ones are in [performance](../docs/reference/performance.md).

[Bugs](bugs/README.md) has a file for each one that was found in release c61fad5d or in its fixes.
[What the fixes cost](cost-of-the-fixes.md) compares the bad night before and after them.

| Repair | |
|---|---|
| [The repair protocol](repair-protocol.md) | Why drafts are private and published behind a frontier, and where the engine left its model |
| [The second engine](second-engine.md) | Workers by key, drafts logged once, publishing by key, the roofline, and how far off it still is |
| [The repair budget](repair-budget.md) | Yielding to live requests, and the compiler as a repair's largest cost |
| [Past values](past-values.md) | Finding a cell's value at an old position, hot counters included |
| [Counters](counters.md) | Making a changed counter cost nothing for the adds and guards that it leaves alone |
| [The night's speed](night-speed.md) | The baseline, where a repair's time goes, and what was done about it |
| [Deep chains](deep-chains.md) | Hints that lost to a scout, for a chain that the first engine never finished |
| [What bounds a repair](what-bounds-a-repair.md) | Coupled keys in virtual time, scouts that made wide damage worse, TPC-C, and the work that is not linear |
| [Wide actions and hot keys](wide-actions.md) | Why TPC-C's repair never ended, revisions as differences, and the key that bounds `arena` |
| [Notices by cell](notices-by-cell.md) | Telling only those who read a field of a row, the age of a read, and answers that last |
| [Look-ups](look-ups.md) | Damage that travels by reads of other partitions, and the notices that nobody needed |
| [Edited handlers](edited-handlers.md) | Noticing that a version's logic has changed, by its behaviour and not its bytes |
| [Expiry's pace](expiry-pace.md) | History ages by uptime, so that a wrong clock cannot destroy it |
| [Large actions](large-actions.md) | Legal calls and repairs that filled the heap of every leader in turn |
| [Too deep](too-deep.md) | Letting a person finish a chain that a replay had stopped |
| [Kept runs](kept-runs.md) | Making state a function of the record and the orders in force, and what users lose by it |
| [Declarations](declarations.md) | What a handler must say about its writes and calls, and a simulator that leaves something to publish |
| [Listings in an outage](listings-in-an-outage.md) | Giving a part that nobody can take for the whole, within two seconds |
| [A repair's questions](repair-questions.md) | Lists in place of guesses, for fixes by hand, orders that miss, and old records |
| [Ending under load](ending-under-load.md) | Bounded run-ahead, the wide fence and its clients' retries, for damage that spreads as fast as it is repaired |
| [Repairs side by side](side-by-side.md) | Letting a small repair overtake, and waiting only for touched partitions |
| [Publishing in an outage](publishing-in-an-outage.md) | What an absent service can reach, and switching a key in parts |
| [Never up together](never-up-together.md) | Passing packets through the coordinator, between partitions that take turns to be down |
| [One fence](one-fence.md) | Merging fence and siege, and which rejected requests must wait for a repair |
| [The outbox](outbox.md) | One reconciling function for every state of an outside effect |
| [Refused compensations](refused-compensations.md) | A key with a stored error, reversals in two rounds, and statuses that were forecasts |
| [Correcting once](correcting-once.md) | Finding the outside effects that hang on an open decision, and what waiting costs |
| [Money in a plan](money.md) | Sums counted and scanned, an adjustment as the reversal of a part, and `rerun` |
| [Inspection](inspection.md) | Queries between live writes, and deciding a group that is still growing |
| [Effects that move](effects-that-move.md) | Netting across keys and partitions, unknown outcomes, failing effects, and a planted fault that was missed twice |
| [Changing kinds](changing-kinds.md) | Deployments that change effects, in the simulator |
| [Rules that were wrong](rules-that-were-wrong.md) | Fixes by hand, kept writes, a plan's serial numbers, and fields that came while a row was away |
| [Stopping a repair](stopping-a-repair.md) | Over-limit repairs, taking rulings back, and cascades of decisions |
| [The revocation log](revocation-log.md) | Why a revocation's cost grew, and how a returning partition learns of one |
| [Dating a revocation](dating-a-revocation.md) | Why no clock says what has slipped in |
| [Phases of a repair](phases-of-a-repair.md) | Stored phases in place of flags, and a crash loop |
| [What an approval covers](what-an-approval-covers.md) | Plans that change after they are read, and statuses after a stop |
| [A log of rulings](log-of-rulings.md) | Making orders about one action add up, and taking any of them back |
| [Releases](releases.md) | Releases as replicated state, and why nodes keep old code |

| Replication and storage | |
|---|---|
| [Replication](replication.md) | Our own links and log, and why SOFAJRaft came first |
| [MicroRaft](microraft.md) | Where the fleet's cores go, why it replaced SOFAJRaft, and its faults |
| [Failed syncs](failed-syncs.md) | Bytes that only the page cache has |
| [Empty and rolled-back disks](disk-rule.md) | Keeping a replica that has forgotten from voting |
| [Moves, resumes and disks](moves-resumes-and-disks.md) | Founding a group once, choosing one survivor, and never destroying the only copy |
| [Forked histories](forked-histories.md) | Why rank only stops a side, and an operator names the winner |
| [Going back in time](going-back-in-time.md) | Numbers that are issued again after a resume or a restore, calls that only one side remembers, and repairs that are done again |
| [One check for lost history](one-check-for-lost-history.md) | Stamps on every message, so that a new leader asks nobody |
| [A loss is a question](a-loss-is-a-question.md) | The double payment after a restore, serial numbers, and why the probe went |
| [News of moved effects](news-of-moved-effects.md) | How a bounce or a late report follows an effect to another action |
| [Elections](elections.md) | Telling a dead leader from a slow one |
| [Writes through kills](writes-through-kills.md) | Why kills delayed groups that had lost nothing |
| [Catching up](catching-up.md) | Why skipping files by name copied the whole store, the scrub, and refills that outlast their source |
| [The cost of an entry](cheap-entries.md) | Cold caches, links without Vert.x, the shared log, fixed threads, and what is left |
| [Many partitions](many-partitions.md) | Sleeping groups, and what a node does once for all its replicas |
| [Peak season](peak-season.md) | 2,000 partitions on many machines, with a lost zone |
| [Backup and restore](backup.md) | Commit times on the links, idle groups that vouch by heartbeat, and what restoring under kills found |
| [The topology](topology.md) | Healing, draining and balancing by a planner that holds only wishes |
| [Live latency](live-latency.md) | Spending idle cores on it, three collectors, the disk, and a repair's share of a full node |
| [Floods](floods.md) | Keeping one principal from delaying the others |
| [Pacing entries](pacing-entries.md) | How often a leader writes to its log |
| [The history store](history-store.md) | Segments, index runs, and reading against mapping |

| The node | |
|---|---|
| [The front door](front-door.md) | Batches, tokens and the client's failover |
| [A cheaper way in](cheaper-door.md) | Plain records, tokens, streams, chains of look-ups, and what sets the peak |
| [The live path](live-path.md) | Where a write spends its time, and doing fewer operations for each |
| [Metering handlers](metering-handlers.md) | Stopping a handler that never returns |
| [A handler's stack, heap and outside state](outside-state.md) | Errors inside the engine, counted depth, and telling a cache from a counter |
| [Bounds in bytes](byte-bounds.md) | One rule for memory, who gives way, and the largest action that a heap takes |
| [Wrong clocks](wrong-clocks.md) | What may hang on the wall clock: idempotency keys, deduplication windows and a request's time |
| [Faults at the edges](edges.md) | Scope leaks, citing from the command line, locales and files, and why no check saw them |
| [The change feed](change-feed.md) | Logging rows where batches are sealed, a cursor that notices a restore, and a page that was too small |
| [Queries, and what to alert on](protecting-and-watching.md) | Why a query is recorded, ages without timestamps, and the console's false statements |
| [Revoked operators](revoked-operators.md) | Checking revocation beside each question, and while every group is halted |
| [What an action costs](cost-of-an-action.md) | The engine alone and in a full machine, the partition's thread, a bounded heap, and ten times the damage |
| [Tuning repairs](tuning-repairs.md) | A flag that turned off intrinsics, hot keys first, and each scenario's roofline |
| [Drafting in bulk](drafting-in-bulk.md) | Why there is no engine by key, what each application waits for, scans from their records, and serial numbers on workers |
| [JVM flags](jvm-and-layout.md) | Compilers, collectors and partition counts, measured on a first repair |
| [A first repair](first-repair.md) | Less inlining, the drill, collectors side by side, and what survived their pauses |
| [The start cache](start-cache.md) | Starting a JVM quickly, and building on first use |
| [The record check](record-check.md) | Each promise, how a record of seven failing nodes was judged against it, and what that found |
| [When every carrier is pinned](starved-carriers.md) | A deadlock of virtual threads that can hang a start, and how a node breaks it |
| [Scaling out](scaling-out.md) | The curve on separate machines, and what held it back |

| Checks | |
|---|---|
| [The oracle](oracle.md) | One serial replay that judges any number of repairs |
| [Verifying a repair](verify.md) | The oracle on a live cluster: starting rows, half-published repairs, bounded memory, and the rules that it lacked |
| [The checks before 0.6.0](checks-of-0.6.0.md) | Scripts, seeds, fault runs and four upgrades, and the failures that stand |
| [The checks before 0.5.0](last-checks.md) | Fault runs, three upgrades and the earlier bugs' scripts, and an oracle that misread 0.3.0 |
| [Checks without excuses](checks-without-excuses.md) | An oracle that works kept runs out, three laws, losses in the simulator, and what they found |
| [Replaced tests](replaced-tests.md) | Each check that 0.6.0 changed, and a second reader's verdict |
| [Restored promises](restored-promises.md) | What the manual had dropped, and the test of each |
| [The rare seeds](rare-seeds.md) | Every failure of tens of thousands of simulator seeds, sorted by root |
| [What only the lost history knew](second-losses.md) | Two losses in a row, a needless `read-lost`, and a forgotten node |
| [The simulator](simulator.md) | The bugs that it found, its own bugs, and the planted faults |
| [Fault checks](fault-checks.md) | Each promise, the check that holds it, every run, and the bugs found |
| [Dependable tests](dependable-tests.md) | The tests that failed now and then, and why |
| [A full heap](full-heap.md) | Why a node stayed up without leaders, and how it tells a full heap from one huge allocation |
| [The promises, checked from outside](outside-check.md) | Checkers on the HTTP API, the faults that only load, cold starts and separate clocks showed, and the last runs before the release |
| [One wrong fault run](wrong-fault-run.md) | 250 runs in search of it: a race that the simulator cannot see, a question that a new leader kept, and stalls |
| [Judging every moment](every-moment.md) | Which values a running repair may not touch, and counting its work |
| [Checking the engine](checking-the-engine.md) | Planted faults that seeds miss, repairs that 0.3.0 left open, and races between workers and the partition |
| [Twenty faults of 0.3.0](faults-of-the-third-release.md) | The test of each, how it fails on that release, and why it had been missed |
| [Wrong answers](wrong-answers.md) | Fields by name, a past value of neither history, and what fresh seeds found |
| [Measuring a repair](measuring-a-repair.md) | Judging reads during a repair, counting work that is put off, and applications that the engine has not seen |
| [Untuned applications](untuned-applications.md) | A clinic and a telecom timed as first written, and the guides for operators followed on one |
| [The runs behind 0.5.0's figures](release-runs.md), [earlier figures](earlier-figures.md) | Each run beside 0.4.0, and what 0.3.0 and 0.4.0 measured, at larger sizes too |
| [The benchmark harness](benchmark-harness.md) | Loading history, fixed-schedule load, and checking from outside |
| [The PostgreSQL reference](postgres-reference.md) | Making the comparison fair to PostgreSQL |
| [Precise repairs](precise-repairs.md) | Ending a revocation, a million verdicts, and a patch that leaves no trace on what it does not change |
| [Labels](labels.md) | Revoking a fleet with no new rule in the engine, and what a label costs |
| [Citing for agents](citing-for-agents.md) | Where reads over MCP are kept, which are cited, and the needless questions |
| [Webhooks](webhooks.md) | Events from polling, and two floods |
| [Stored data](stored-data.md) | A data folder that later releases must still read |
| [New rules on old history](new-rules-on-old-history.md) | Fixes by hand, failed calls and prefix scans in what 0.3.0 recorded |
| [Outside assumptions](outside-assumptions.md) | The code read against its libraries and protocols |
| [RocksDB](outside-rocksdb.md), [Vert.x and MCP](outside-vertx-mcp.md), [mail](outside-mail.md) | The same against their sources and specifications, and the faults that this found |
| [Sign-on](sign-on.md) | Agents send the provider's tokens, and people exchange theirs for a session |
| [Thirty days](thirty-days.md) | Forgotten decisions lapse into a question. Keys are read before the leader takes a write |
| [Two approvers](two-approvers.md) | One check when a repair's turn comes, in place of one for each order |
| [Caveats](caveats.md) | Each warning and default reread, and the clock that could expire all history |
| [A design review](design-review.md) | One write and one repair, followed through the code |
| [Reviews from the docs](strangers-review.md) | Three services written from the docs alone, a reading of the code, and every procedure in the docs |
| [An incident from the manual](incident-trial.md) | 500 agents on a bad model, with an outage and kills, checked against the provider and the mail |
| [Attaching PostgreSQL](attaching-postgres.md) | Triggers against logical decoding, four ways to undo, and a transaction as an action |

## Since 0.6.0

- [A newcomer follows the manual](a-newcomer-follows-the-manual.md)
- [Repairing across a database's boundary](across-the-boundary.md)
- [A call that the replay adds behind a waiting call](added-calls-and-the-seal.md)
- [An outbox entry's parts](an-entrys-parts.md)
- [After a loss, ask what the receiver holds](ask-what-the-receiver-holds.md)
- [Merges, notices and what the collector copies](cheaper-merges.md)
- [What a restart costs](cheaper-restarts.md)
- [The checks before 0.7.0](checks-of-0.7.0.md)
- [Upgrading by one coordinated restart](coordinated-restart.md)
- [The coordinator deals with nodes](dealing-with-nodes.md)
- [Doubt in a shared task](doubt-in-a-shared-task.md)
- [Where an attached database's record can mean two things](doubts-in-attached-databases.md)
- [What compensations wait for](draining-compensations.md)
- [What becomes of a repair that is open at an upgrade](earlier-releases-open-repairs.md)
- [A leader that may have missed something sends nothing](effect-gate.md)
- [Erasure](erasure.md)
- [Failures are found by node](failures-by-node.md)
- [The figures of 0.6.0 and earlier](figures-of-0.6.0.md)
- [A lost repair that had begun to publish is finished](finishing-a-lost-repair.md)
- [Guarding what has switched in an outage](guarding-a-switch.md)
- [History in slices](history-in-slices.md)
- [Holding only at released results](holding-at-released-results.md)
- [Attaching without a superuser](hosted-databases.md)
- [One hot key](hot-keys.md)
- [Large repairs](large-repairs.md)
- [The log says how far a backup goes](late-and-damaged-objects.md)
- [A lineage in positions](lineage-in-positions.md)
- [A source's notes of its readers, after a loss](lost-notes-of-readers.md)
- [The engine's modules, and tests that run side by side](modules-and-quick-tests.md)
- [Needless relapses](needless-relapses.md)
- [Nobody needs to be up together](nobody-up-together.md)
- [One source for a repair's figures](one-source-for-figures.md)
- [Only `deploy` changes what a deployed cluster runs](only-deploy-changes-jars.md)
- [Other shapes of damage had become slower](other-damage-since-0.6.0.md)
- [An overloaded source of look-ups](overloaded-look-ups.md)
- [Peak season, with a coordinator that deals with nodes](peak-season-by-node.md)
- [Peak season at its whole size](peak-season-whole.md)
- [People's names and sessions](people-and-their-sessions.md)
- [Both sides log a handover](recalling-handovers.md)
- [Refusing what can mean two things](refusing-what-can-mean-two-things.md)
- [The targets for a repair's speed](repair-targets.md)
- [Reserving serial numbers](reserving-serial-numbers.md)
- [Resuming from a leader that had been replaced](resuming-from-a-replaced-leader.md)
- [The runs of 0.7.0, and its targets](runs-of-0.7.0.md)
- [Two seeds that were right, but slow](slow-seeds.md)
- [Pacers that follow the moment, not the past](tails-of-live-writes.md)
- [Routine upkeep of an attached database](upkeep-of-attached-databases.md)
- [What replicas cannot know](what-replicas-cannot-know.md)

## Since 0.7.0

- [A lost order on a plan that is kept](a-lost-order-on-a-kept-plan.md)
- [An upgrade is one decision](an-upgrade-is-one-decision.md)
- [A second opinion on an attached database's rules](auditing-rules.md)
- [What the fixes after 0.7.0 cost](cost-of-the-fixes-after-0.7.0.md)
- [Disks at their limits](disks-at-their-limits.md)
- [Elections that end on slow disks](elections-on-slow-disks.md)
- [Erasing in a database](erasing-in-a-database.md)
- [What is from before an erasure](erasure-eras.md)
- [When an erasure is gone](erasure-gone.md)
- [The far end of a repair's queue lies in the store](far-visits.md)
- [An order's first answer stands](first-answers.md)
- [Changing formats after 0.7.0](format-changes.md)
- [Guards after an outage](guards-after-an-outage.md)
- [The heap at its limits](heap-at-its-limits.md)
- [Keeping up with reports](keeping-up-with-reports.md)
- [Later orders in a damaged backup](later-orders-in-a-damaged-backup.md)
- [Leaders that settle](leaders-settle.md)
- [The limits of the quicker system](limits-on-many-machines.md)
- [One reader for the files that users hand in](one-reader-for-files.md)
- [A resumed coordinator gets its books back](pages.md)
- [A quicker peak season](peak-season-quicker.md)
- [The pools' wrappers](pool-wrappers.md)
- [Refusals amid restarts](refusals-amid-restarts.md)
- [Checking that a resume of the coordinator is only a failover](resumes-under-strict-checks.md)
- [A resumed coordinator hears every partition first](roll-call.md)
- [The failing seeds of 0.7.0](seeds-of-0.7.0.md)
- [Sending each row of an attached database once](sending-each-row-once.md)
- [One copy of the revoked names for a node](shared-revocations.md)
- [A repair takes the spare time, and awaited keys switch first](spare-time.md)
- [Work after a repair that nothing cancels](stored-reviews.md)
- [Unknown sums](unknown-sums.md)
- [What writes wait for in an upgrade](waiting-at-the-switch.md)
- [Where the time goes at full size, in 0.7.0 (4ce618cff)](where-the-time-goes.md)
- [Witnesses that fail no write](witnesses-fail-no-write.md)
