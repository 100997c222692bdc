# Tests that were replaced after 0.5.0

Every test, simulator check, oracle rule and planted fault that was changed or deleted between 63cfa9c3 and eb8ce8d8 was checked by a model that wrote none of them.
It asked whether the old one was wrong or had become impossible, and whether the new one still demands the right values and a way forward.
It read them, and ran none. Cases that were only added, or fitted to a signature or a text, are left out.

Of 20 objections, 15 were met. Those in bold are open, in whole or in part.

## Repair

| Test | What changed | Verdict |
|---|---|---|
| `OvertakingTest`, `SlowRepair` | Six cases wait where they had overtaken. One orders its undo at the coordinator, since that call is not yet published | As strict. Issue 47 forbids those overtakings, and the final values are the same |
| `OvertakingTest.theLargeOneEndsLast…` | Its repairs no longer share an action | It did not assert its name. It now requires that the large one waits during the vote |
| `FrontierTest`, `ReceiptTest`, `PartialRepairTest` | Nothing switches before the order | As strict. The old expectation was the bug. The frontier is now asserted exactly |
| `WhatRepairsLeaveTest.aRequestThatItsHandlerRejects…` | It passed, and is now expected to fail | **Weaker.** Issue 47 allows the wait, but K46 is open again. A passing case should hold the new bound |
| `KeptRunTest`, `ConsoleRelapseTest` | A relapse is not published before its second approval | Stricter |
| `TestCluster.await` | It accepts any relapse by itself | Was weaker. Tests now accept one expressly |
| `FixByHandTest` | Every fact is listed. An amount that is not in the request's input is not `likely` | Stricter on the list. Issue 47 asks for the rest |
| `CallOrderTest.alsoIfTheOrderComes…` (new since 0.5.0) | Other delays, and six times for ten | The same assertion. Reading cannot tell whether it meets the race |
| `CellsSwitchWhole` | No cut is before the order, and reads are judged too | Stricter |
| `StateFollowsOrders` | It approves a lapsed plan again | Was weaker. It now requires that relapses were the reason |
| Twelve planted faults: `frontier-is-remembered`, `overtaken-*`, `overtaker-*` | Deleted for `overtaker-shares-cells` | Right for six. **Open:** the code of five still finishes 0.5.0's overtakers, unproven, and `overtaken-frontier-moves` has no successor |

## Outside effects

| Test | What changed | Verdict |
|---|---|---|
| `CorrectOnceTest` | A forgotten decision holds its effects, and can be answered | As strict. Lapses broke the brief |
| `LapseTest` | The same. The case of a forgotten plan of amendments is gone | The old one was wrong. Dropped checks of the invoices, a restart and the warning's end are back |
| `LapsedStepsTest` | The right payment can still be sent after 39 days | The old one was wrong. The new one passed a doubled payment, and now demands the exact list |
| `PeoplesWordsTest`, `LostMoveTest` | After a loss a giver waits for its taker. An expected failure passes | Stricter |
| `MoneyTest` | The sum left equals the debt | Stricter. The old figure left out a payment |
| `OutdatedPlansTest`, `RepairQuestionTest` | A plan holds a new charge. Revoking an operator raises `orders-stand` | As strict |
| `OrderLawsTest`, `TakenBackOrdersTest` | After a stop they approve whatever asks | The same final values. They now also require that the take-back has passed its limit |
| `RandomPaymentsTest` (new since 0.5.0) | Only actions that the repair lists count against its limit | Took the engine's word. It now also bounds all that the receiver got |
| `Rig`, the simulator's `Operator`, `SumsAreExact` | They grant permits, lift a limit expressly, and count by reference | As strict |
| `Lapsed`, `EffectsHappenOnce`, `EffectsOutliveDeployments`, `CompensationsWait`, `OutsideAudit` | Excuses for lapses are deleted | Stricter |
| `Board` and `Commander`, of `lab faults` | A done repair may need approval again | Issue 48 asks for that. It requires a passed limit, and now that state too |
| Planted `lapse-misstates-what-was-sent` | Deleted | Right: its code is gone |
| Planted `review-sees-lapsing-decision` | Deleted with its test | **Weaker.** Its code still runs after a resume |

## Nodes

| Test | What changed | Verdict |
|---|---|---|
| `DiskRuleTest`, `LostCopiesTest`, `GoingBackTest`, `CopiedFoldersTest`, two cases of `ResumeSimulationTest` | They give a resume, or the order to found | As strict. Issue 46 asks for the halt, and the same data must come back |
| `StoredCluster` | It resumes any group that asks | Would have passed an upgrade that halts. An unexpected resume now fails |
| `ResumeSimulationTest.aBackupFromAnyStep…` | It resumes if the engine says so | It now forbids a resume if all are copies. Its author reports that this found a real halt, since fixed |
| `ForkSimulationTest.norDoTwoForgottenFolders…`, `ResumeSimulationTest.twoFoldersOfAForgottenHistory…` | Restored nodes do not know of later ones | The same assertions. **Open:** the old start should stay, with its wait and its way out |
| `FoundersTest` | Rewritten for permits | The old rule is gone. A dropped case of several machines has a successor again |
| `TlsTest`, `ContractTest`, `LinksTest`, `StoredFolder` | The permit's file, a new endpoint, version 5, and no mark of a copy | As strict |
| `KeptCodeTest` | A node reports that it overrides a deployment, and does not withdraw it | Follows the changed rule |
| `RollingDeployTest.aServiceThatNeverStarted…` (new since 0.5.0) | Now expected to fail | Its fix was taken back |
| `ModelCluster` | A dead voter leaves before its successor votes | Follows the changed rule, with the same checks |
| Planted `blank-replicas-ask-nobody` | It takes out both guards of the rule | As strict for the rule, though not for either guard alone |

## Backup, losses and the oracle

| Test | What changed | Verdict |
|---|---|---|
| `BackupTest`, `FakeCluster` | Only hours with uploads count for pruning. `owner` is not damaged | As strict, now that it shows that a cut needs no `owner` |
| `LostWorkTest` | All piled-up calls are asked about. An expected failure passes | Stricter: the old one demanded a guess. It had no way forward, and now answers them |
| The test kit's `RestoreTest` | Closing a loss does not end the doubt about repeats | Stricter |
| The node's `RestoreTest` | The new site gets `peers.secret` | Needed for sealed webhooks. A restore with other secrets has a test again |
| `Simulation`, `PublishedHistoryIsFinal`, `SourcesAreWhole`, `StateEqualsSerialReplay` | A second storm follows a loss, with allowances for what was lost | Stricter: those checks were off then |
| `OnlyTheClosureChanges`, `LiveWritesContinue` | Off, or off for `revoked`, once any order is `lost` | Took the engine's word. They now require a real loss, and a caller that some revocation named |
| Oracle: `Execution`, `Calls`, revisions after a loss, cited rejections | More limits and cases are checked | Stricter |
| Oracle: replaced revisions | Their before-images are not checked | Weaker, and right: those are not kept (N1320). The present run's are checked |
| Oracle: take-backs of 0.3.0 and 0.4.0 | Read as those releases meant them | Weaker for their records only, and right (N1321) |
| `lab/upgrade/run` | The earlier release may need a second approval | As strict for the new release |
| Planted `approval-never-lapses`, `asker-not-registered`, `counter-overwritten`, `lost-writes-readers-replayed`, `money-limit-ignored`, `moved-effect-escapes-limit`, `repeat-after-restore-pays`, `restore-is-no-loss` | Fitted to changed lines | The same faults |

## Clients and attached databases

| Test | What changed | Verdict |
|---|---|---|
| `ReadLogTest`, `ReadSetsTest`, `McpCitingTest`, `CommandsTest` | A stale read goes only when it is made again. Old ones are bundled | Stricter, with a way out |
| `ReadsInMemoryTest` | Twice the room, of which one principal has half | As strict |
| `SignOnTest` | A subject with `~` gets a `hex:` name. The provider runs on its defaults | As strict: it still cannot pass for a grant |
| `StoredRepairTest` | All repairs must be done. Only the new case of a loss may leave decisions | As strict |
| `IntentTest` | Three statements that were not read now are | Stricter. None counts as an add |
| `SecondDatabaseTest` (new since 0.5.0) | The first columns' types go in turn | As strict |
| `SessionsAndLocksTest` (new since 0.5.0) | Twelve busy rows replace a queue for one | **Open** at that commit: both should stay. They do in c8266e4b |
| `OpenBugsTest`, `ApplicationTest` (new since 0.5.0) | An expected failure passes in `TrapsTest`. An index is left out from PostgreSQL 17 on | Stricter, and the same on 15 |

## Promises that the manual has weakened

- A dead voter leaves before its successor votes. A move always added first.
- A majority of empty or copied disks needs a resume, and a first start on several machines needs `replica found`.
- Fewer repairs overtake. No key switches, and no rejected request goes on, before the repair has passed its approval.
- A value can briefly be neither the recorded nor the repaired one, and some relapses are published unseen. Both are known issues.
- A done repair can need approval again. Stopping what two operators applied takes two.
- An open decision, question or plan keeps history without limit, so disks fill. It had lapsed at 37.5 days.
- A fix by hand is `likely` only if its own input has the amount.
- The command line refuses a write after a read that is 1 to 30 days old, or if it cannot note reads. Daily jobs need `--forget-reads`.
- A stale read is dropped only if it is made again, or expressly. After a restore, each MCP task's next write is refused.
- Programs other than agents need `audience`. Sign-on can need the coordinator, and grants can fail while the provider is down.
- `restore --at` can refuse a time. Webhooks need the old `peers.secret`. Serial numbers skip further after a restore.
- Closing a loss no longer ends the questions about repeats. `verify` is `incomplete` in more cases.
- In an attached database, writes can wait for a table's lock, and a pooler must be in session mode for Unpick. An add with a hidden parameter can await a decision, and more undos are refused.
- There too, an unchanged column of an update is repaired unless its SQL proves that it was assigned. The update awaits a decision.

The wait for relapses was [undone](bugs/K203-a-revoked-value-returns.md) after this reading, and the tests that it had changed are as they were.

## Later changes

A second reading, by a model that wrote none of them, covered the changes from 9c8dd124 to 86dc8d2b, and three since eb8ce8d8.
It asked the same, and ran nothing. Verdicts in bold are open.

### Repair and the simulator

| Test | What changed | Verdict |
|---|---|---|
| `PartialRepairTest` (two end values), the oracle's `KeptRun` and `Trial` | An action whose citation changed takes the right values, except those that it cited | As exact, for a changed promise |
| `HiddenInsertTest` | It compares with a run that had no mistake | As strict |
| `PartialRepairTest.callsThatPiledUp…`, planted `backlog-overtakes-switch` | The repair is sealed before the outage. The fault went with its guard | Was narrower. An outage now has a seal too, and `WaitingCallsInOutagesTest` |
| `FinalValuesTest`, `NeedlessWaitsTest` | Three expected failures pass. The seal is held back, so that the late write gets in | Stricter. Outages and late stops have new expected failures |
| `ReceiptTest.aStaleReceipt…SecondTime` | Moved to `FinalValuesTest`, with an outage | As strict. It still proves the second draft |
| `ScenarioWorkTest` | Three bounds on rounds rise by 27 to 50% | Weaker, and right: it is no fault test, and the seal's cost is recorded (N2032) |
| `QueuedAnswersTest`, `RerunTest`, `LostWorkTest`, `BoundedMessagesTest` | More cases and assertions | Stricter |
| `CommandsTest` | A fix that names no amount is not `likely` | Follows the changed rule. It must still be listed and undone |
| The simulator's `Repairs`, `SetbackTest` | Repairs are judged once their end is stored, in the order applied, and anew after a loss | The old checker was wrong. No check is dropped |
| `Feature`, `Simulation` | Outages now meet hot rows and expiry. With expiry, no deployment is aimed at the outage | Stricter: that pair was never drawn. Old seeds may play other stories |
| `FixesByHandAreListed`, `RightRepairsVerify`, `OrdersAreAsGiven` | Fewer excuses, and a check of what a decider saw | Stricter |
| Oracle: `Audit`, `Execution`, `ReplayRow` | The words of a query's rejection are checked | Stricter. An unchanged first reason is excused, for any release's records |
| Planted `awaited-cells-not-final`, `awaited-key-waits` | Deleted | Right: their code is gone |
| Planted `discarded-patch-stays`, `inserts-under-a-key-unseen`, `review-sees-lapsing-decision` | Added, and deleted again | The first two are back, and `ScansInOutagesTest` catches the second. **Open:** no test needs the guard of the third |
| Planted `switch-before-live-work`, `switch-before-the-order`, and eight others | Fitted to the seal, or to changed lines | The same faults by reading. Those two are caught. **Not all of the others were run again** |

### Effects and fault runs

| Test | What changed | Verdict |
|---|---|---|
| `OpenEffectBugsTest`, `RepeatedOrdersTest` | Five expected failures pass, four in `UnreadChangesTest` and `FlippingGuardsTest` | Stricter |
| The benchmarks' `Checker` | At the end of a run with several repairs, it lifts any passed limit | Took the engine's count. History now bounds that, **though loosely** |
| `Commander`, `Board` | A follow-up's approval may also be on its payer's record | Weaker, and right: that approval raises the payer's limit |
| `EffectCheck`, `ProviderCheck`, `OpenQuestions` | A question must show what a correction in doubt says | Stricter |
| `OutageCheck` | It times the full listing, and allows two late tries | Stricter |

### Nodes and backup

| Test | What changed | Verdict |
|---|---|---|
| `MoveSimulationTest.aLeaderWhoseDiskIsOnlySlow…` | An expected failure became a test that the disk is called slow | **Weaker.** No test goes from a slow disk to a handover |
| `UnseenRollbacksTest`, `RollingDeployTest.aServiceThatNeverStarted…` | Two expected failures became whole stories, one in `RolloutTest` | As strict. The service is dropped by a deployment, and not by an edited file |
| `KeptCodeTest`, the test kit's `RestoreTest` | Split | No case is lost |
| `RestartPlannerTest`, `ReplicatedLogTest`, `GroupsTest`, `BackupTest` | More cases, another hook, and the new `claimants` | As strict or stricter |
| The node's `RestoreTest` | The drill uses the real cluster file. The secrets have no note | Stricter |
| `RandomPlaceFaultsTest` | It failed now and then. Files are now sorted, and one head is never denied | The same assertions, on other faults. As strict: its author reports that seed 2 fails without N2242's fix |
| `UntrustedPlaceTest`, `ObjectStoreTest`, `RepairVerifierTest`, `VerifyCommandTest` | Expected failures pass. `verify` gets `--unconfined` | Stricter. That option only permits a system without Landlock |
| `lab/upgrade/run` | More orders, and it fails if nothing was in flight | Stricter |

### Clients and attached databases

| Test | What changed | Verdict |
|---|---|---|
| `ClientTest.aSessionCitesEachOfManyValues` | One question remains after a reinstatement, where none had | Was weaker. That question is needless. It is now an expected failure (N2381) |
| The rest of `ClientTest`, `CitationsTest`, `ReadSetsTest`, `EveryAnswerIsCitedTest` | Equal reads, sound reads of a stale bundle and rejections stay cited | Stricter. The old figures lost reads |
| `McpCitingTest` | One listing no longer drops a stale answer | Stricter. A second refusal and listing still do |
| `McpCitingTest.largeTasksThatWait…` (new) | At most 300 writes, since its load grew with the heap | As strict up to a heap of 16 GB. Above that it may miss its bug |
| `WhoIsWhoTest` | People sign on where they had sent the provider's token | Stricter on names, for a narrowed promise |
| `ReadsInMemoryTest`, `ReadLogTest`, `ConsoleTruthTest` | The same bounds, and more checks | As strict |
| `LifecycleTest.aBlockThatARestoreHasLost…` | The block lasts until its question is closed | The old one demanded K207. Both ways out are tested |
| `ApplicationTest.aDeferrableConstraintHolds…` | The trigger's state is checked after `remove` | As strict for the promise, which is about `remove` |
| `OpenBugsTest` | Seven expected failures pass elsewhere | Stricter |
| `SecondDatabaseTest` | Ten seeds, five kinds of key, and a reinstatement. A table with no key has four times the rows, and drops no column | Stricter, though plain keys get two seeds for six |

### Promises that these weaken

- An action whose citation has changed no longer keeps all its recorded results until its decision.
- If any people are named by another claim than `sub`, no person may send the provider's token.
- A job's expired read does not stop its next run.

### Tests that can fail by chance

| Test | Why |
|---|---|
| `RandomPlaceFaultsTest.alsoThoseOfSeed6` | It is expected to fail, but its faults depend on the order of files and of parallel requests. Its author saw it fail 12 times of 12 |
| `lab faults` | It draws a fresh seed. In long outages, which CI does not run, the full listing has been late on a busy machine |
| `LimitsTest`, `DiskSnapshotTest` | Real nodes, with the largest actions (K141), or with ten seconds to find the backup |
| `lab/upgrade/run` (not in CI) | The repair can end before the nodes are killed |

## The last changes

A third reading, by a model that wrote none of them, covered the changes from 3dd405a5 to 6b5aa8d6.
Moved cases were compared line by line, and some planted faults were run. Verdicts in bold are open.

### Repair, the oracle and the simulator

| Test | What changed | Verdict |
|---|---|---|
| `OvertakingTest`, `FinalValuesTest`, `FixByHandTest`, `Simulation` | Split | No case is lost, and the moved ones are the same |
| `KeptRunTest`'s relapses, now in `RelapseTest` | The right price stands until the second approval | Stricter. The old figure was the bug |
| `EarlierDoubtTest`, `EditedHandlerTest`, `LostWorkTest`, `ConsoleRelapseTest` | A relapse waits for its approval | As strict. They demand the wait, and the same end |
| `FinalValuesTest.norIsAThirdValueSeenInAnOutage`, now in `OutageSealTest` | An expected failure passes | Stricter: exactly the two values |
| `NewCallsTest.aHandlerThatIsDeployedInAnOutage…` | It allows the value between the repair and the deployment | Weaker, and right: a healthy cluster shows that value too. It now demands one revision (K121) |
| `UnorderedReadsTest.norIsItWhile…` | An expected failure had demanded success. A refusal that can be retried now passes | Weaker, and right: the retry must succeed. The rest is an expected failure (K161) |
| `CallOrderTest.anOrderThatMisses…` | The order follows its call. Another case holds the repair | Stricter |
| `OutagesTest`, `NewCallsTest`'s order of calls, `FixByHandTest.aPlanListsThemToo`, `RemoteValuesTest` | Expected failures pass | Stricter |
| Oracle: `Trial`, `Rulings` | A held action may have the results of its last revision that stands, or of an earlier hold | Follows the changed promise. **That it is held is the engine's word**, and after a loss any earlier results pass. `verify` has no other check of that |
| `RelapsesAreCounted`, `Relapses` | They go by the oracle's kept run, value by value | Stricter on missed relapses, **but off for them after a loss**. A hold that changes no result now passes, so `KeptRunTest` has gained that case |
| Oracle: `EarlierRepairs`, `AmendedInput`, the words of rejections | More is checked, with less of the model's code | Stricter |
| Oracle: `Orders`, `Moves`, `ScannableKeys` | Their tables can go to disk. An order finds a call by its recorded aliases | The same rules otherwise |
| `FixesByHandAreListed` | Adds in both directions are due, also before a set. An earlier repair's list counts | Stricter |
| `ReportsAreExact` | It knows aliases, and the acceptance of relapses | As strict. The action must have been held by that repair |
| `AdoptedOrders`, now `OrdersInForce` | The stores decide only for repairs that were cut short | Stricter by reading. **It missed `lost-reinstatement-undone`, which was deleted** (K303) |
| `Losses`, `LossesAreTold`, `LostRevisions` | Every revision is judged, and a warning must name its effect | Stricter |

### Outside effects

| Test | What changed | Verdict |
|---|---|---|
| `CorrectOnceTest`, a release | It also needs an approval | As strict: nothing leaves before, and the same payments after |
| `OpenEffectBugsTest.whatWaitsForARaisedLimit…`, now in `PermitsTest` | An expected failure passes | Stricter |
| `ProviderCheck`, `EffectCheck`, `EffectsHappenOnce`, `RestoreAudit` | Steps are judged after a loss too | Stricter |
| `LimitsHold` | A lapsed repair is held to its last approved limit. What a repair asks for is bounded | As strict for what left. **The bound is loose:** its planted fault counts twenty times, where it had counted twice |
| `MovesArePermitted` | A reversal counts for the move that it begins | Right. The move is charged its difference, as it already was when no later move waited (N2346). That is less for one account, and more for two |
| `RestoreRun` | It approves whatever asks | **Weaker.** A restore ends approvals, but no reason is checked, so a needless one passes |
| `Rig`, `RestoredBank`, `Setbacks` | They copy and restore the notes of moves, as nodes do | As strict |

### Nodes, backup and clients

| Test | What changed | Verdict |
|---|---|---|
| `RolloutTest`, six refusals of an outdated file | The node starts | As strict for the promise. It must run the deployed jars, and give the same reason, also after a restart |
| `RolloutTest.aRestoreRefuses…`, now in `RestoredRolloutTest` | Also a restore to before the deployment | Stricter |
| `OwnershipTest.aBlockCoversAForeignPartition`, now in `ForeignTablesTest` | Three kinds of write, through four tables | Stricter. `truncate` is the same expected failure |
| `ReusedPositionsTest` | An expected failure passes, and a narrower one follows. Another clock makes an id come twice | Stricter: it now asserts that the id does |
| `RandomPlaceFaultsTest`, `ManyOrdersTest`, `ChosenOrdersTest`, `WhoIsWhoTest`, `McpCitingTest`, `NoReadIsLostTest` | Expected failures pass | Stricter |
| `UntrustedPlaceTest.aLaterIncarnation…` | Its expected failure is gone. A new case restores with the note of the parent | As strict. Without that note the refusal is still demanded |
| `RepairVerifierTest` | Lost orders give `incomplete`, where they gave an error | Stricter: a wrong value elsewhere must be found |
| `ConfinedJvmTest` | A file that a setting names can be read | Follows the changed rule. The key is still denied |
| `CitationsTest.anEarlierAnswerToAWriteGoes…` | A stale answer stays until its write is made again | Stricter. The old case demanded N2141 |
| `RowFileTest` | Another header stops the import | As strict. The old cases demanded a guess |
| `CommandsInAnOutageTest`, `LaterOrdersTest`, `LostOrdersTest` | They share a fixture | The same assertions |
| `lab/upgrade/run` | It slows the nodes, and fails if the stop is too late | Stricter |

### Planted faults

| Fault | What changed | Verdict |
|---|---|---|
| `absent-partition-cleared`, `every-doubt-relapses`, `free-cells-unfenced`, `late-held-action-holds-nothing`, `new-call-keeps-late-place`, `relapse-is-sent-unasked`, `earlier-overtaker-not-rebased`, `idle-reader-sleeps` | Rewritten for changed code | Run, and caught |
| Sixteen others whose tests were split | Some name another test | Run. Thirteen were caught, and the other three follow |
| `guarded-adds-commute` | Nothing | Was missed. `OvertakingTest.alsoIfThatGuardIsAllThatTheyShare` now catches it, by a wrong value |
| `bystander-reads-unseen`, `overtaker-passes-new-call` | Nothing | Were missed. [Each now has a story](bugs/N2520-two-planted-faults-went-uncaught.md) that catches it by a wrong value. The second had to be widened for that (see below) |
| `relapse-is-not-counted`, `held-cells-fenced` | Rewritten, for the simulator | Seed 18 catches the first. **The second got only 13 seeds, which missed it** |
| `repair-keeps-old-revocations` | It names the simulator | Its former test still catches it |
| `cell-final-before-order`, `part-switches-with-visits` | Deleted | Right: their code is gone |
| The other changed ones | Fitted to changed lines | The same faults by reading. **Not seen to be caught** |

## After those

A fourth reading, by a model that wrote none of them, covered the changes from c6269269 to c3bd635e, and those just before to `VerifyCommandTest` and `RestoreRun`.
It ran nothing. Cases that were only added, and helpers that only moved, are left out. Verdicts in bold are open.

| Test | What changed | Verdict |
|---|---|---|
| `EarlierOrdersTest.aRebookingEndsOnly…`, the oracle's `Orders` | Two cases replace it: a person's undo stays, and that after a void ends | Stricter. The old case and rule demanded K311. The stores are forged, as before |
| `HistoryChoiceTest.aWinnerThatServesIsLeftAlone` | That winner is resumed too | As strict: the exact orders. The old case demanded N2611 |
| `RelapseTakeBackTest.norDoesAStopAfter…` | An expected failure passes, with a second cap and a check of the payments | Stricter. Related stories are new expected failures, one of them caused by the fix (N2505) |
| `CitationsTest.anEarlierReadThatHasExpired…` | The read goes only once the caller was told | Stricter. The old case demanded N2631 |
| `UntrustedPlaceTest.aChainThatAnotherOverlaps…` | The resume's lineage is its time, where it was 1 | The same assertions. Real nodes number it that way |
| `SessionsAndLocksTest.aRemovalTakesMoreTables…` | Also with deferrable keys, whose own triggers may stay if enabled | Stricter |
| `RandomLossesTest`, `TestCluster.close` | Rebooked sales are left out only if the coordinator lost them too. Questions are closed as an operator closes them | Stricter |
| `ConsoleRelapseTest`, `EventFinderTest` | More assertions | Stricter |
| `VerifyCommandTest` | Only `--from` gets `--unconfined`, and the jar lists a folder | Stricter where there is Landlock. **No test runs `verify --from` confined** |
| Oracle: `Trial.held`, and `RelapsesAreCounted` | A hold may pass over repairs between a stopped one and its take-back | Weaker, and needed (N2143). **Any of those results passes,** also one that a repair in between had rightly replaced. The oracle allows it for any hold, and not only the take-back's |
| Oracle: `Trial.asWritten` | A held add goes on top of a row that is back | Stricter. The old rule passed N2503 |
| Oracle: `KeptWrites.withAddsOf` | A held, kept insert may count as the recorded add, or not | **Weaker.** The old rule failed a right history, but now the overwritten counter passes too (N2506), for any release's records |
| Oracle: `Audit.takesOverAHold` | A take-back may revise the stopped repair's relapses | Weaker, and right: the old rules left no way to pass (N2504). The values are still checked |
| Oracle: `Trial.mayHaveLackedItsOwnCode` | A keep of the recorded run also holds for a changed citation | Weaker, and right: only where code may have been missing (N2508) |
| Oracle: `Player` | Undoing a refusal changes its answer | Stricter, **but only if the engine has marked it,** for any release's records. `UndoneRejectionTest` covers that (N2630) |
| `MovesArePermitted` | Any repair that asks for a payment may pay for it | Weaker, and right: the provider cannot tell whose it is, and one payment too many fails (N2651). **The plan is checked only for the last possible payer,** who may not be the one charged |
| `LimitsHold` | A compensation that an earlier repair lists too does not count | Right for one that was still owed. **Too wide:** it compares only payloads and statuses, so it does not tell that from one which was sent long before, and now again |
| `FixesByHandAreListed` | An add that is an insert again need not be listed | Weaker, and right. **It does not check that the insert is of the counter's row** |
| `LossesAreTold` | No question is due if other repairs had brought the lost values about | Weaker, and right: it compares those values |
| `EffectsOutliveDeployments`, `ReportsAreExact`, `LiveWritesContinue` | They accept `replaces-left` after a `leave`, lost orders as a cause, and a stale receipt from a lost time | Weaker, and right: each needs that very cause. Only seeds stand behind this row and the three above (N2534) |
| `Simulation`, `PublishedHistoryIsFinal` | Up to seven more checkers watch a recovery. `CompensationsWait` hears of repairs that end in it | Stricter. The last had failed a right run |
| `RestoreRun`, `RestoreAudit` | A discarded repair counts as ended, and the newest that is done is verified | Right: the run had waited for ever (N2144). **Nothing checks why it was discarded** |
| Planted `overtaker-passes-new-call` | It removes two guards, where it removed one | A coarser fault, which its author saw caught. **No test needs either guard alone** (N2520) |
| Planted `claims-pass-limits` | Fitted to a changed line | The same fault by reading. **No run against the looser `MovesArePermitted` is on record** |

## Since 0.6.0

A model that wrote none of them read the changes from 44460707 to c9a8163f3 against the manual, and ran what it changed. Verdicts in bold are open.

| Test | What changed | Verdict |
|---|---|---|
| `OutsideDecisions` | A deduplicating receiver may be `outcome-unknown` after a blackout | The promise changed (K127), but any group's blackout excused it. Now only the effect's own partition's does. `EffectGateTest` demands the look-up first |
| `ReportsAreExact` | A path may end with "lost" | Any partition that had gone back excused it, so after a restore all did. It must now have lost actions. No seed of 350 needed more |
| `SumsAreExact` | Money starts from the repair's stored `Holdings` | Was weaker: for postings nothing checked that start, and a repair that counted from nothing passed. `MoneyStartsFromTheLedger` now catches the planted `money-starts-from-nothing` at seed 7. Its first form failed 2 of 120 seeds, where a repair had changed another action's posting under the same reference. It allows for such moves now |
| `StepsAreAsShown` | Sums are also checked for sales that are not right yet | Stricter. It leaves out only what is in doubt or with a person, as the manual does |
| `OutagesHoldUpLittle` | A write may wait for an absent service | Wider than the manual in three ways: any field of the key, any value that the handler could read, and any call. The first two are mended. **A handler with any call is still excused** |
| `SecondDatabaseTest` | With no key the bot only inserts. No refusal is allowed | Follows the weakened promise, and is stricter for keys. `CopiesTest` demands each refusal, and a way out |
| `CopiesTest`, `TrapsTest`, `MigrationsTest`, `ParentsTest`, `OrderOfChangesTest` | Keyless updates are refused. A wider integer and a new column no longer refuse | Follow the manual. The rows are asserted exactly |
| `NightTest.twoRevocations…` | It approves what asks | The final rows, invoices and charges are exact. It took any request for approval as rightful, and now demands a passed limit |
| `NightTest.withEightCompetingWriters…` | An edit waits for its order to commit | Right: no serial judge fits that. It missed absent rows, invoices and charges, and now compares them. **It does not show that its judge fitted before the revocation** |
| `SelectiveRevocationTest.theMailOfASlip…` | It waits for the gate | As strict. It demands that a new leader sends nothing, and the same two mails in the end |
| `RepairQuestionTest.oneThatHoldsEffects…` | Its order names an action that history lacks | The same assertions. The old setup is refused now |
| `CallOrderTest`, `SlowJobsTest`, `Commander`, two planted faults | Cases of orders about a plan's own calls are deleted | Right: the order is refused, and a test demands that |
| Script K7 | It waits for a leader, and for service once the coordinator is back | As strict |
| Script N1113 | It demands the refusal, and answers after the apply | Stricter at the end: a question no longer excuses a charge. Its control is now the same run |
| Script N1406 | It waits for the undo, and not for `--settled` | As strict. It still reads the database before the failover |
| `RandomLossesTest`, `ResumedOutboxTest`, the test kit's `RestoreTest` | Three expected failures pass, an exemption is gone, and more is asked | Stricter on what the provider holds. None had two losses, which [hid a double charge](bugs/second-loss-hides-the-first.md) |
| `ProviderCheck`, `OpenQuestions` | `holding-unknown` counts as `maybe-sent` | Right: the manual gives it no sure form |
| `RestoreRun` | Needless approvals and discarded repairs are errors | Stricter. That closes "nothing checks why it was discarded" |
| `LimitsHold`, `FixesByHandAreListed`, `MovesArePermitted`, `CellsSwitchWhole` | Each excuse is narrowed | Stricter. They close three objections above |
| `RelapsesAreCounted` | The oracle judges each hold. This checks the record of withheld repairs | Stricter. **`checkKept` passes over a revision that the engine marks `replacesWithheld`,** so there only the oracle judges |
| `RelapseTakeBackTest.norIfThatOtherRepairWasPlannedFirst` | It demands 999, where the expected failure demanded 300 | Right by the rule of released results, and checked on the card |
| `UndoneRejectionTest` | An error for this release's records | Stricter |
| `CallsInAnOutageTest.aFactBehindAWaitingCall…` | It demands the repaired value and `facts-recorded` | **A weaker promise:** that fact changes first, and is asked about afterwards |
| `OutageSealTest` | It demands the refusal, and the retry | Stricter. An edit of the same row must go through |
| `UntrustedPlaceTest.oneOfTwoWinsAClaim` | Exactly one winner | Stricter |
| `RolloutTest`, `RestartPlannerTest` | Files that are replaced by hand no longer win | Follow the changed rule. An expected failure passes |
| `UnseenRollbacksTest.aSideThatHasServed…` | It asserts that the fork is contested, not that nobody leads | As strict only with `LostCopiesTest`. The replaced script of [K4](bugs/K4-gone-node-returns.md) saw both sides stop on real nodes |
| `PermitsTest`, `MoneyTest` | An apply past the limit is refused at once | As strict: a new case keeps the permit's check |
| `RowFileTest`, `WhoIsWhoTest`, `BearerRuleTest`, `ForeignTablesTest` | More is refused | Stricter |
| `StatusTest.soIsALostUndo…` | `steps-lost` for `failed-later` | Right: 0.5.0's undos have no place on record |
| The record check | [Its rules follow the manual](record-check.md#a-second-reading-and-fresh-seeds) | One rule took the engine's word, and is mended |

Not read: the oracle's `Hold` and `Released`, `NamesTest`, `ValuesTest`, `HistoryChoiceTest`, the changes of wording and to `kept`, and the planted faults that were fitted to moved lines.
**Six of those have not been seen to be caught since:** `restore-holds-nothing`, `resend-on-a-guess`, `cluster/compensation-under-new-key`, `compensation-does-not-wait`, `one-approver-is-enough` and `moving-effect-outlives-a-loss`, which was caught only by hand.

## After c9a8163f3

The same reader, up to f3ffd4e60. It read these, and ran none.

| Test | What changed | Verdict |
|---|---|---|
| `OutagesHoldUpLittle` | It goes field by field. A read of a value that only waits together with a held one may wait | Stricter, but **that wait is a weaker promise,** which the manual now states |
| The same (222024e83) | A field has switched if any published action wrote it | Weaker. Right for a write of the same value, since no action is published twice. **It also counts the fields of runs that earlier repairs replaced** |
| `LimitsHold` | A take-back keeps its earlier limit when its payer's approval lapses | As strict |
| `RelapsesAreCounted` | An overtaken repair is followed by its epoch | As strict: overtaking renumbers orders |
| `RevokedAgentsAreBlocked` | An unblocking stands though its end was lost | Weaker, and right: somebody ordered it |
| The same | It passes over a partition's commits from a loss until its first message | Weaker. Right for a cut-off leader's last batches, **but it is so after every loss,** and would miss a write in a resumed partition's first batch |
| `OrdersInForce`, `SimulationTest` | A revocation with any surviving revision must stand. An expected failure passes | Stricter |
| `Setbacks` | Some resumes are from a cut-off leader | Stricter. **It leaves out a tail whose positions collide,** which only a test of the kit has |
| Oracle: `Calls` | A lost action's call may pass kept ones | Weaker, and right: it ran in a history without them |
| Oracle: `Hold` | A kept hold passes if its results are the kept run's | As strict on values |
| Oracle: `Audit`, `Exemptions` | A refusal may gain its mark. Attached transactions are judged | Stricter |
| `ChosenHistoryTest.soIsOneOf…` | It demands a committed balance of 0, where it counted the handler's runs | Right in kind, since a dropped batch runs a handler too. **The run that counted three refunds was not traced,** and the loser's refund is no longer asserted |
| `UnblockTest`, `LateApprovalsTest` | They wait for another event | The same assertions |

Another has read the change to `ScenarioWorkTest` in a6c83541. It counts the review of decisions at both scales, with the same bounds. That is fair, but the review now dilutes any growth in the repair's own share.
Not read: `PauseMeterTest`, `McpCitingTest`, `ReusedPositionsTest`, `AcceptanceTest`, `TurnsTest`, and the planted faults that follow moved code.
Another has read the reader's own changes to `OutsideDecisions` and `ReportsAreExact`: each only narrows an excuse.
These have had no second reader: `MoneyStartsFromTheLedger`, the script of K4, and the record check's three allowances for a cut-off leader.

## The third refund

`ChosenHistoryTest.soIsOneOf…` had once counted three runs of a refund. With a pause at its end it did so in ten runs of ten, and each time the third came from `LeaderWarmUp`: a follower rehearses a request on a machine that it throws away. Nothing was committed twice.
All its tests now read the committed books, and none counts runs. That one demands a balance of 500 before each side's refund and of 0 after it, on the loser too.
## The tail of a resumed log

[The rule](resuming-from-a-replaced-leader.md#the-tail-is-always-in-doubt) changed these. Six tests moved from `PartitionGoesBackTest` to `ReplacedLeaderTest`.

| Test | Now |
|---|---|
| `aPersonIsAskedIfThatLeaderHasUsedALostCallersPosition`, `anActionThatOnlyLiesBetweenTwoLossesIsNoNamesake` | No two leaders share a position. `alsoIfBothRanAnActionInTheSameMicrosecond` plays the same, and wants both ledgers right with nobody asked |
| `DoubtPassesOnTest.norDoesAPostingThatBothItsEndsHaveLost` | Its sale ended the survivor's log, which looks like a replaced leader's. It still pays once, but the question is about the posting. A second case, with an election after the sale, has the old assertions |

## A repair that publishes twice

| Test | What changed | Why |
|---|---|---|
| `StatusesOnlyMoveForward` | It follows each line of a listing, since an effect that a repair changes again after a loss now has a second one | No line may fall or vanish, as before |
| `CompensationTest.aRepairThatPublishesAgain…` | It demands that the first line stays `undone` | It had demanded the fall to `pending` |

## A second reading, after 2059eb325

By a model that wrote none of the product. Verdicts in bold are open.

| Test | Verdict |
|---|---|
| `ChosenHistoryTest` | Stricter. A second refund would leave -500, and the loser's books are asserted again |
| Oracle: `View.differences` | Right by the rule of relapses: what a scan finds is not its first row's existence. The engine changed alike, and `RelapseTest` asserts the value without either |
| `ReplacedLeaderTest`, `Setbacks` | Stricter. Colliding tails are no longer left out |
| `DoubtPassesOnTest` | As strict. The old assertions stand in the second case |
| `LifecycleTest`, `LateDraftTest`, `ParentsTest`, `TrapsTest` | Expected failures pass |
| `CompensationTest` | Stricter. It had demanded a fall |
| `StatusesOnlyMoveForward` | Following each line is as strict. The change that made it cheaper dropped that again, so a second line hid the first. Mended |
| `LimitsHold`, `ProviderCheck`, made cheaper | As strict. A settlement that they miss only lowers an allowance |

The reader changed two checks itself:

| Check | Why it was wrong | Now |
|---|---|---|
| `OrdersInForce` | It ignored every repair with the order `lost`. In seed 223831168323 of `--restarts` a resume lost a repair's stop, and the operator applied it again | Such a repair counts, so the oracle demands its amendments |
| `CausedChanges` | In seed 112641028549 a posting got another reference, and another action's posting took over the reversal. That is two moves | It counts twice, but only if another effect has changed under one of the two references |

## Erasure

No check has changed for a run without erasures. With them:

| Check | Now |
|---|---|
| `EffectsHappenOnce` | An effect need not be put right if its key was erased since and a repair lists it as kept, or that listing may be lost or expired. `ErasedStaysErased` demands that no step leaves for it |
| `NoSavedWriteIsLost` | An erasure is no client's write |
| `OrdersAreAsGiven` | A listed input may be hidden if it names an erased key, or has expired. The oracle still gets it whole |
| `OutagesHoldUpLittle` | An erasure writes every field of its key, so it waits if any of those does |
| `verify` | An erasure of its key closes an effect's status, as a person's word does |

Seed 20262 showed a fault of `OrdersInForce` that has nothing to do with erasures. It ignored a repair that an operator had applied after a resume, but before the coordinator had noted its loss. Such a repair now counts, so the oracle demands its revocation.

## Bystanders

`PlansInOutagesTest.norDoesOneThatIsOnlySlowToBeDraftedAgain` held the repair of a partition that had nothing to draft, which no longer needs a turn. The agent now has a write there. Its assertions are the same.

Another has read `OrdersInForce.note` and `StatusesOnlyMoveForward` as of 10772a48. The first now counts a repair that is applied again after its lost stop, which it used to ignore: stricter. The second still lets no line fall or vanish.

The outbox's author has read the change to `CausedChanges`. It follows the manual, and allows one more only where a twin can split the move.

`ReplicaThreadsTest.manyReplicasGetAFixedNumberOfThreads_andLeadersAreSpreadOverThem` tested how replicas were dealt out to threads. They now share a queue. Its successors bound the threads, and demand that a stuck replica holds up no other.

## Added calls and hot keys

| Test | Change | Why |
|---|---|---|
| Simulator: `Reach`, for `OutagesHoldUpLittle` | Where a service's calls to another could change, all its calls to that one count | **Weaker.** It follows the manual, whose rule changed [so that no value shows without an added call](added-calls-and-the-seal.md#the-rule) |
| `UsedCellsTest.aJobKeepsOneEntryForAWideRow` | It lists the entries through another method | As strict: one entry, and now its cells too |

## Prefetched values

`RowsTest` held the check that a job's copy of a row is current. `PrefetchesTest` holds the one that has replaced it, for every table, with a lazy put and an ended watch as well.
The planted faults `put-row-passes-for-unchanged`, `counter-overwritten` and `switch-writes-its-copy-back` went with the copy that they wrote back. `stale-prefetch-is-used` stands for them.
`RemoteLogTest` watches the encoded cell being collected, since the row that it watched is no longer kept at all.

## A redo after 0.3.0

| Check | Change | Why |
|---|---|---|
| Oracle: `Audit.checkRevisions` | One repair may revise a refusal a second time, if the first left it undone without the mark and the second adds only that | **Weaker, for that form alone.** No release since 0.6.0 writes the first, and [the redo must add the mark](earlier-releases-open-repairs.md) |

| Test | What changed |
|---|---|
| `TraceTest` | It plays seeds 1 to 3. With nodes, seed 1's repairs touch no partition, so nobody is told of a seal. All three must repeat exactly, and one must show the old sequence |
| `OrdersInForce.note` | A repair that a cut-off leader's last batches end again keeps its first place, if it is identical. Seed 54000 of `--losses` had demanded a revocation that a later reinstatement had ended |

## The second reader again, up to 400effa30

| Test | Verdict |
|---|---|
| `FailoverTest` | Stricter: 16 streams, where it allowed 150 |
| `ReplicaThreadsTest`, `UsedCellsTest`, `PrefetchesTest` | As strict for what replaced their subjects. `PrefetchesTest` and `ReplicaThreadsTest` were read, and `UsedCellsTest` taken on its author's word |
| `Reach`, by lanes | **A weaker promise,** which the manual states. The check excuses no more than that sentence |
| The checks with erasures | As strict without erasures. `EffectsHappenOnce` first excused any changed effect of an erased key, and now only one that is listed as kept |
| `OrdersInForce`, twice | Right. One counts more repairs, and the other leaves only an identical repair in its first place |
| `Audit.onlyMarksAnEarlierUndo` | Weaker only for a form that no current release writes. **It has no test** |
| `TraceTest` | As strict: the old sequence must still show |
| Oracle: `Exemptions.of` | Stricter: an action that is both unsettled and on expired history is a gap |

## A third reader, up to cd7600be6

It wrote none of these, read them against the manual, and ran none. The second reader had changed the first five. Verdicts in bold are open.

| Check | Change | Verdict |
|---|---|---|
| Oracle: `Trial.byValues` | An earlier release's hold stands. It had dropped the mark, and so called each wrong | The old rule was wrong. **Weaker than "judged by their values":** the upgrade check takes a hold and its results on the engine's word, as it does an earlier question's, and does not count them. `verify` uses this rule only for 0.4.0 and before |
| `OutsideDecisions` | An upgrade from 0.3.0 counts as a reboot of all machines | It follows the manual, for that release only. **A little weaker:** the manual excuses effects that were in flight, and the check any in the whole run whose note says "have rebooted" |
| `lab/upgrade/run` | It approves a decision's repair, as 0.6.0 demands | As strict for the new release. It ignores a failure of that approval, which is only setup. **[No run from 0.6.0](record-check.md#upgrades) is on record as right** |
| The record check: statuses | A loss excuses only its own service's statuses, unless the coordinator is lost | Stricter than before. **Weaker than "only moves forward":** the excuse never ends, so it also covers a fall long after the resume |
| The record check: second lines | After a loss an effect may have further lines | **Weaker than the manual,** which allows a second line if the first has ended. The check allows any number, in any service, and beside an open one. Each line must still move forward |
| Script N16 | It waits for its two first payments | As strict. It still sleeps for 3 s after each, and demands the same amounts |
| `PlansInOutagesTest` | The agent also writes in the held partition | As strict. That keeps the plan waiting, which is still asserted |
| `ForgottenNoticeTest` | A write moves the reader's clock | Stricter: only now is the notice forgotten |
| `CitedAnswerTest` | The citing write has another key | The same assertion. Its author says that this puts it in the answer's partition |
| `RemoteLogTest` | It watches the encoded cell | As strict: that object is the key and the value that the heap would keep |
| Attached tests: `Shop.redate`, `unpick.waiting`, `small_entries` | They cover both tables of waiting entries | As strict. `redate` moves entries to the inbox, so those tests read no time from `small_entries` |
| `RulesTest`, `RuleSetupTest` | One file became two | As strict: no line of a test was dropped |
| `LifecycleTest`, `ParentsTest`, `TrapsTest` | Three expected failures pass, with opposite cases beside them | Stricter |
| `LostPlanOrdersTest` | New | It demands the exact books of both services. Its commit changes no check |
| `LossesTest`, `LostWorkTest`, `LostEndsTest` | Cases are added | Stricter. The old assertions stand, and the fix for seed 209704005492 leaves the oracle as it was |

## A call that only a lost replay had made

A second reader finds it as strict as the runbook: only a call that is lost and in no final history stops counting. Seed 190548547504 failed `EffectsHappenOnce` with two bookings that stood. The check was wrong.

Two calls in partition 3 had each sent a booking. Repair 1 replaced them with added calls that asked for the same. Then the partition lost the end of its log, with the old calls and the added ones. No action that was left, or that ran later, asked for those bookings in their place.

The [runbook](../docs/reference/runbook.md) says that the record of what was sent in the lost time is lost too, and has the operator compare the receivers' records. So the check allows what only lost actions wanted, unless an action that ran in their place asked for the same. It took the added calls for such actions, because their caller had survived. It already allowed four like bookings of the same seed, whose calls no repair had replaced.

Now an added call does not count as having run in another's place if all of these hold: its position is in its partition's lost time, nothing has recorded it since, and the final history lacks it. Any call that survives or is added again counts as before, and what an added call itself sent gets no new allowance. `LossSeedsTest` keeps the seed.

## Before 0.7.0

| Check | Change | Verdict |
|---|---|---|
| `MovesArePermitted` | A label's fee may also be charged to the latest repair that asked for that label | [The old one was wrong](bugs/a-fee-and-an-expired-call.md). The fee must still fit one causing repair's approval, and uses it up |
| Oracle: `Trial.byValues` | An earlier release's hold must have results that the action once had, and counts as unproven | Stricter. `ForgedHoldsTest` has a hold at invented results. Which of its earlier results it has is still the engine's word, since 0.6.0 had another rule |
| Oracle: `Audit.checkRevisions` | The second revision that marks a refusal is allowed only in an earlier release's repair | As strict as it was for this release. `UndoneRejectionTest` now has the form, and two that must fail |
| `OutsideDecisions` | An upgrade from 0.3.0 excuses only effects that an action or a repair from before it has left open | Stricter: it had excused any in the whole run |
| `Reach` | Nothing | It excuses what the manual's rule for outages does. To be stricter, the engine would have to promise more |
| `lab/planted-faults/run` | It reads the result of a patch that names one method of a test | It would have called those three missed |

## A lost discarding

`RepairVerifierTest.norIsOneThatLostThePlansDiscarding` expected a discarded plan to be shown as `done`, which was the bug. It now expects `discarded`, with the same value and verdict. `verify` still allows for such plans, which 0.6.0 may have stored.

## Reserved serial numbers, and promises before a resume

| Test | Change | Why |
|---|---|---|
| `ReplacedLeaderTest`: two tests of the list of numbers in doubt | `theyIssueNoSerialNumberTwice` replaces them | They accepted a number that came twice, if it was listed |
| `SerialsThroughFailoversTest`, `SerialsTest`, the simulator's `PlansTakeNoNumbers` | Each change of leader may leave one gap | Weaker, as [the promise now is](reserving-serial-numbers.md). Under one leader there is still none |
| `SimulationTest.whatAbsentServicesCannotReachIsPublishedWithoutThem` | Its 12 seeds and the next 12, with twice the floor | 34 of its 50 revisions were seed 17's, whose story changed with the wait for a number, leaving 14. Seeds 27 to 74 published 450 before and 476 after |
| `ResumeSimulationTest.norDoesOneOfFiveVoters` | It writes only once the links are back | In seed 120 it wrote to a leader that it had itself cut off, which rightly committed nothing |
| `ResumeSimulationTest.aRepeatedResumeThatMeetsTheElectionOfTheFirstForksNothing` | The link is cut after the first survivor has obeyed the first order, not before | The first now needs the other's promise. The second order and the assertions are the same |

## Retries that never leave a quiet second

Seed 289447121957 failed because `MemoryCluster.settle` found effects "still flowing" after a minute. The check was wrong. The simulator had lost a release for good, and a dozen postings could run on no other.
Each was retried with a growing pause, as the manual promises for an hour, and the pauses had reached 6 s. One such posting lets `settle` end. Together they never left a quiet second.

From its 17th attempt on, a retry that comes more than that second after the last of the same effect no longer counts as activity. A quicker one counts as before, and so does one that succeeds.
The run must still end with every effect settled or with a person.

## A waiting call that a half-published repair has restored

Seed 289447122619. A revocation withdrew a call that was waiting. A reinstatement restored it, and it ran, as [a waiting call whose amendment is final](../docs/internals/architecture.md#invariants) must, before its parent had switched. An overtaker then ended, and the oracle judged that moment.
It allowed for a call that is ahead of its parent, but knew one only by an input other than the one first sent. `verify` would have raised the same false alarm. Beside an unfinished repair, it now also takes as recorded a call that has no revision and ran after that repair was ordered.
Nothing is left out once all repairs are done. `RestoredCallTest` has the case, and one that ran earlier and is still found wrong.

`RepairVerifierTest.norIsOneThatLostThePlansDiscarding` expected a discarded plan to be shown as `done`, which was the bug. It now expects `discarded`, with the same value and verdict. `verify`'s allowance for such plans is deleted.

## A lost undo's rows

`LifecycleTest.aBlockThatARestoreHasLostIsListedWithItsUndos_andEndsWithThatQuestion` expected the list to name the row `items 1`. Such notes [no longer name keys](erasure.md), since an erasure could not hide them. It now expects the undo and its table.

## A step that was begun before an erasure, and never left

Seed 289447122750 failed `ErasedStaysErased`, and the check was wrong. A void's first attempt committed just as its leader was lost, so it never left. The key was then erased, and the next leader looked the void up.
No leader can tell that from an attempt that has left, and the manual says that a step which may have left is finished. The check had counted only the attempts that did leave.

It now also hears each attempt that commits without leaving, and judges it as of its commit. So one that is begun after an erasure fails the check even if it never leaves, which it did not before.
With the outbox's rule for erased keys taken out, it failed 2 of 20 fresh seeds of `--erasures`.

## The records that a late start reads

`LateStartTest.itReadsNoMoreRecordsBehindALongerHistory` demanded equal counts behind 100 and 1,000 older actions. A binary search now finds each partition's end in the earlier copy, and its count depends on the bits of a clock value (70 and 73).
The test allows a difference of 16, so one read for every 50 older actions fails it.

## A lapsed limit between two claims

Seed 544489618449 of `--losses` failed `LimitsHold` with three compensations under a limit of 0. The check was wrong. They had left under a limit of 24, before the coordinator went back.
The loss then ended that approval, and the 0 was for further effects, of which none left. The check allowed for that only while a claim was waiting. Here the repair was shown as `done` between two claims, and it took the 0 for the approval.
It now keeps the earlier limit in that state too.

## The simulator's wait for effects

At its end a run lets the clock jump an hour whenever an effect is still on its way, 50 times at most, with a quiet second after each. A review makes no noise, so it got only those seconds, and a jump could make it skip a partition and start again.
In seed 289447122971 a review visits 15,368 actions of one partition in 118,080 tasks, two to a turn. It needs about 50 s. Left alone it ends, and every check passes.

`ReviewsEnd` now puts a jump off while a review that was under way keeps answering new steps, and fails if that takes five minutes. One that stalls, repeats a step or is started again gains nothing, so it fails as before.

## Two races in the upgrade check's orders

Both ended `lab/upgrade/run` with no verdict, while the earlier release still ran. What it judges is the same.

| Race | Now |
|---|---|
| Under 0.6.0 another repair changed the last plan, its approval lapsed, and the script waited for an hour | It reads the plan and approves again. It still fails if nothing is in flight at the kill |
| Under 0.4.0 a reinstatement was done before its stop arrived (seeds 11470135 and 1863529830) | It revokes the agent again, and tries up to three times. It still fails if no repair was stopped |

## A draft from before the loss

Seeds 432147908927 and 37595231966 (the second of `--losses`) failed `LossesAreTold`: a reader of a lost write was "replayed without it". The check was wrong.
In both, the source still had its lost writes when it told the reader of the repaired value (3 at 0.7 s, and 2 at 1.4 s). The reader's draft was only published later, when the loss ended its epoch.
The promise is that nobody is replayed unasked because a write has gone. Had that draft been published a moment sooner, the check would have taken its values as the ones to keep.

It now does so whenever the source's own messages from before the loss gave those values for that point. Any other value fails as before, and so does a later replay that leaves the drafted one.

## An order that one partition refuses

The simulator's desk took every member of a group for left once its order was answered. In seed 432147914974 a repair closed one question just then, and the answer said so: one decided, four remaining, and that partition's refusal.
After such an answer the desk now counts only the members that have its word, and fails if those are fewer than the answer says. The others are no longer excused from the check of the receivers.

## A revoked agent's write at the switch

`switch_unserved` counted a write whose attempt the switch had cut off, and whose next attempt met its agent's block. The client then rightly says that it may have been saved.
The run revokes agents just before the switch, and their writes are meant to be refused. Those are now counted apart, as `switch_revoked_in_doubt`. A write whose client gives up fails the run as before.

## A call that is left to the replay

`ReportsAreExact` now also lets `why` end at [such a call](added-calls-and-the-seal.md#after-a-deployment-in-the-outage), if its record has the mark and that repair first ran it. No ruling names it, and nothing that it rests on need have changed.

## The second reading before 0.7.0

By a model that wrote none of the product, of every change to a check from "A lost discarding" on. Verdicts in bold are open.

| Check | Verdict |
|---|---|
| `RepairVerifierTest`, a lost discarding | Stricter. The old case demanded the bug. `verify`'s allowance is back for what 0.6.0 stored |
| `ReplacedLeaderTest` | Stricter. Two planted faults fail it |
| `SerialsThroughFailoversTest`, `SerialsTest`, `PlansTakeNoNumbers` | They follow the changed promise. **The simulator does not bound the gap,** which the manual puts at two seconds' numbers |
| `ResumeSimulationTest`, both cases | As strict. The one of three voters still fails if nobody is asked for a promise |
| `SimulationTest`'s floor | The old one rested on one seed. The new one has those seeds too, and the same floor for each |
| `MemoryCluster.settle`, `ReviewsEnd` | Right. Each gives more time only for a back-off or for progress, and the end is judged as before |
| Oracle: `mayBeAheadOfParent` | Weaker beside an unfinished repair, and needed. **`verify` does not count such a call as a gap,** nor did it those with another input |
| `LifecycleTest`, `LateStartTest` | As strict for what they promise |
| `ErasedStaysErased`, the simulator's `Desk` | Stricter |
| `LimitsHold` | Right for what left under the old approval. **It does not show that nothing more leaves after a lapse,** and did not before |
| `LossesAreTold` | Right: the value must be one that the source gave before its loss. That may also have been in an earlier epoch. Seed 66 of `--losses` still catches `lost-writes-readers-replayed` |
| `lab/upgrade/run`'s two retries | As strict. They only repeat orders to the earlier release |
| `switch_unserved` | Weaker by the writes of revoked agents, who are owed no service |
| `StoredRepairTest` | As strict for earlier data. Only the new sample of a loss may leave `holding-unknown` |
| `ReportsAreExact` | Right. A path may end only at a call whose record says that it was left to the replay |

Another has read the change to `MovesArePermitted`. The three narrowed excuses have since passed upgrades from four releases.

## A holding that is unknown

`lab faults --restores` (seed 245207163659792) called a posting wrong. It had reached the ledger 0.1 s before the cut, its answer was lost, and later repairs had changed it. So it awaited a decision as `holding-unknown`, with nothing shown as sent.
The [manual](../docs/operate/after-a-loss.md) says that such an effect may stand in any of its forms. `EffectCheck` had demanded that the question show the one that stands. It now accepts, for that cause alone, a form that the effect has had.

## Copying a running node's folder

`TestGroup.backUp` failed once in `DiskRuleTest.anAcknowledgedEntrySurvives`, when `reigns.tmp` was renamed between the listing and the copy. It now leaves out `*.tmp`. No assertion changes.

## Repairs, after 0.7.0

The model that changed these wrote the entries, so another has yet to check them, unless the row says otherwise.

| Test | What changed | Why |
|---|---|---|
| `RetrialTest`, `FenceTest.aRejectionThatTheRepairWouldNotChange…` | Four cases expected `rejected` on a draft while a service was down. They expect `under-repair`, and then the right answer after the repair | The absent service could still change the draft (N4010). Rejections that no value could change are still demanded at once |
| `CellsSwitchWhole` | A call that was left to the replay is no live write, so the cell may show the value from before it | Checked by a second model: the manual says that such a call runs only in the replay. The value must still be that of a cut past the order and past every other live write |
| `RelapsesAreCounted` | It learns from the directives which epochs have had their turn | Checked by a second model: as strict. Stored counts only named those epochs too late |
| The oracle's `Deployed.declares` | A mended handler may request the kinds of its patch's release | Checked by a second model: only for that very handler. `PatchOfAnAbsentPartitionTest` fails without it |
| `RevokedAgentsAreBlocked`, `StateFollowsOrders`, `EffectsOutliveDeployments`, `Desk` | They read all of history | Checked by a second model: stricter |
| `PlansTakeNoNumbers` | A leader may skip numbers in the batch in which it finds a loss | The manual allows gaps after a loss. `NoNumberIsIssuedTwice` is unchanged |
| `SumsAreExact` | Once a release has been lost, a repair that shows `XXX` need not show the true sum | **Weaker** for those repairs, as the manual is. One that shows nothing still fails |
| `EffectReviewsTest.stepsAreSearchedOnlyForWhatIsReleased…` | It demanded that a search is dropped for a later epoch. It now demands that the search ends, and that the next is for the latest | The old demand was N4508 |
| `WhatRepairsLeaveTest` (two cases), `FenceTest.slowOldHistoryFencesNoReader…` | Their repairs are slowed by a held partition, and by slower jobs | A scout now ends the old rings before the request is made. No assertion changes |
| `SumsAreExact`, for counters | `CountersMoveAsShown` replaces it, and compares each counter in history with the repair and without | The old check made the same wrong sum as the engine (N4006). A row that a live write set while the repair was applied may count either way |

## The second reading after 0.7.0

A model that wrote none of them read every change to an existing test, check, planted fault and part of the oracle from 4ce618cff to 6fdbf367a, against the promises of 0.7.0.
It ran nothing, so each gap was argued from the code. The remedies were tried afterwards. Cases that were only added are left out.

### Weaker than the promise

It found ten. Five are mended, two are mended in part, one is kept as an expected failure, and two stay as they were.

| Change | The gap | Now |
|---|---|---|
| The oracle's `Erasures` takes a replay's pieces from the record | Any piece that a replay made could delete another key's row | **Mended.** Such a row is left out of the piece. `ErasurePieceTest` forges one, and the old oracle counted no wrong cell |
| `SumsAreExact` accepts `XXX` once a release has been lost | It also skipped the check of `--max`, and excused repairs that began after the release was found again | **Mended.** The limit is checked in any case. The sum is excused only if the release was absent during that repair |
| `CountersMoveAsShown`, in place of the counters of `SumsAreExact` | Its range grew with a live set during any repair | **Mended.** Only a set during this repair counts |
| `LiveWritesContinue` accepts a 403 after a loss | Any loss in any group excused it for good, and an erasure of `k1` excused `k12` | **Mended.** `OnlyNamedKeysAreErased` demands an order for the request's own key, a resume or restore of its partition since that order, and an erasure of the key within a day. It allows 2 s for clocks |
| `ErasedStaysErased.takesBackAnotherKeys` | One effect of another key excused the whole step, even if that key was erased too | **Mended.** Every effect that the step takes back must be of another key that is not erased |
| The oracle drops the writes of any action that the record marks `erased` | `verify` passes a wrong mark, which is a lost write | **In part.** In the simulator, `OnlyNamedKeysAreErased` demands in every run that an order has named the key. The oracle still takes the mark, as `verify`'s page now says. It should demand that the key was erased, and that the action's era is before that order |
| `OrdersAreAsGiven` and the oracle's `Orders` take the engine's word that an amendment is an answer | An engine that stored every amendment as an answer passed both | **In part.** `OrdersAreAsGiven` demands that history had a doubt about the action's cited reads. It does not for an amendment that joins a plan, or after a loss. The oracle still takes the engine's word, as `verify`'s page now says |
| `RetrialTest` and `FenceTest` expect `under-repair` where they expected `rejected` | Release 0.7.0 promised "If the right value rejects it too, it is rejected at once". The manual was narrowed | **The promise stays narrower.** The full bag and the purchase at rank 6 are back as expected failures, with an absent service that has no handler: see [the bug](bugs/a-sure-rejection-waits.md) |
| `standin.Accounts` nets no erased action's effects | It asks whether the key is erased by now, so it also excuses a move that was reversed and sent again before the erasure | **Still weaker.** It should enter by themselves only the stages after the erasure. A stage is a repair's turn, and nothing yet places an erasure among those, or among the steps that leave later |
| The oracle's `AmendedInput` asks the model's rule about an item that has changed in its place | That is the engine's rule, so `verify` is no second opinion | **Still weaker,** as `verify`'s page now says. The table of [N5003](bugs/N5003-an-amendment-passes-to-another-item.md) should be written anew in the oracle |

The first try at the 403 demanded that the order came before the partition's log was cut, and failed 6 of 60 seeds. The check was wrong: a partition is halted for 4 s after that, and when it goes on it cannot know which orders its lost leader took. The loss now ends with its first message.

Two faults were planted by hand. An engine that stores every amendment as an answer fails `OrdersAreAsGiven` in the first seed of `--overtaking` from 850000. One that forbids writes for an erasure that was not repeated fails `OnlyNamedKeysAreErased` in seed 810012 of `--erasures`.
No fault was planted for the mark, the sums, the counters or `takesBackAnotherKeys`, so those are only known to pass.

### The rest

| Change | Its reason | Verdict |
|---|---|---|
| `LostDraftsTest`, `LostEndsTest`, `LostPatchesTest`, `LostStopsTest`, `ReusedRepairNumberTest` and `ErasureTest` use `goBackTo` for `resumeFrom` | A resumed coordinator takes no order until it has heard every partition | Rightly changed: they needed an order to be taken too early. No assertion is lost. They no longer play a resume. `ResumedCoordinatorTest` shows the refusal, though not for `apply`, `discard` or `patch` |
| `LostStopsTest.aPlanOfDecisions…` also demands `done` | The plan is finished whole | Stricter |
| `PlansTakeNoNumbers` allows a gap when a leader finds a loss | The manual allows it | Rightly changed. It also excuses each sequence's next number after that batch, and takes the engine's word for the loss |
| `ErasedStaysErased`: a late action excuses no row | Late calls | Stricter |
| `ErasedStaysErased` looks for the key in its last three erased actions, not its first three. Not listed by its author | None given. Late actions are last | As strict, on another sample. Both ends would be better |
| `PrivacyDesk.mayHaveErased` goes by the action | Inputs are hidden by action | As strict, once the mark is checked |
| `Feature.withErasures`, `Outages`, `Plot` and `StrayHints` draw more. The last is not listed | Late calls, slow returns, and wrong guesses of look-ups | Wider. But an old seed now plays another story, so its passing shows nothing. Two in five outages with a deployment now have it afterwards |
| `CellsSwitchWhole` | A call that was left to the replay is no live write | Rightly changed |
| `RelapsesAreCounted` | Stored counts name an epoch too late | As strict |
| `Replicas.actions` and its five users | They read one page of history | Stricter, or the same in `QuestionsAreListed` |
| The oracle's `Orders.add` ignores a question that equals an earlier one | A second loss raises it again | Rightly changed. The manual asks about a call that has run again, and equal questions name the same run |
| The oracle's `Trial.isVouchedFor`, `RestoredRows` and `PostingAnswers` | Three missing decisions | Stricter. The record's word counts only for actions of earlier releases |
| The oracle's `Deployed.declares` | A patch's release was never activated there | Rightly changed |
| `verify`'s `RevisionScan` | A late action is erased too | As strict, once the mark is checked |
| `Testbed.withAmendments` | A repair's summary hides inputs | As strict: it reads the same inputs from the listing |
| `Machines.awaitUpgrade` | The new stage `finishing` | As strict: `done` is still awaited |
| `TestCluster.advanceTo` gives the word for `gone` | It has no files or backup | As strict. It stands in for the node, so it shows nothing about the node's word |
| `EffectReviewsTest` | It demanded that a search is dropped | Rightly changed, and stricter |
| `WhatRepairsLeaveTest`, `FenceTest.slowOldHistory…` | The scout ends their rings | As strict. Both still demand that the repair is under way |
| `RulesTest` settles before two revocations | They expected a wrong charge first | Rightly changed. `SendsTest` has the bills that wait |
| `RuleTrapsTest.theSameValue…` | The minute is gone | Stricter |
| `RuleTrapsTest.soIsOneThatLostARace…` | Its old race is now explained | As strict |
| `StoredRulesTest` | It expected a second charge unasked | Rightly changed. It also answers every `maybe-sent` without saying which it expects, but the final sums are exact |
| `JarHandlerTest`, `Tills`, `LabJarTest` | The flag that they asserted is gone | Stricter: a repair must now ask. Nothing guards the cost of a replay's second run any more |
| `RestoreTest`, `LinksTest`, `OrderOfChangesTest`, `UpgradePlannerTest` | New words, version, table and name | As strict |
| `AttachedRepairTest`, `OwnershipTest`, `AmendmentFileTest`, `CompensationTest`, `LateRoundsTest`, `WaitingCallsTest`, `SharedLogTest`, `RulesTest.theRowsThatWait…` | New signatures | As strict |
| `Shop`, `WithRules`, `Rig`, `FakeNode`, `AnyClaimsProvider`, `SimulatedNetwork`, `CounterMachine`, and the fixtures of `SavedLoginTest`, `HttpConnectionsTest`, `MachineDriverTest`, `RestoredRowDecisionTest` and Python's `test_connection.py` | New cases need them | As strict for the old cases |
| Six planted faults | Their lines have changed | Each plants the same fault. Whether its test still catches it was not tried |

## Two checks after a resume

[Two seeds](bugs/two-seeds-with-a-resumed-coordinator.md) failed these, and the engine was right.

| Check | Change | What it gives up |
|---|---|---|
| `LimitsHold` | After a loss it holds a repair to the last limit of the same approval, which it used to forget | Nothing that it showed rightly. It still does not show that no new step leaves after a lapse |
| `WaitingEffects` | An effect whose note is hidden by an erasure may wait while any decision is open | Which decision that is |

## After the speed work

A second reader, a model that wrote none of them, read these changes from 416e0ee6b to ffb913165, against the promises of 0.7.0.
It only read: it ran nothing and planted no fault, so each gap is argued from the code.
It did not read the changes to planted faults, to `Plot`, or to most tests that are not named here. Among those are the other tests of erasure and of attached databases.

| Test or check | Verdict | Why, or what would now pass |
|---|---|---|
| The oracle's `Erasures.place` | **Weaker** | The record says on which side of an erasure a call that only replays make belongs. `verify` passes the wrong side, and its page does not say so. The simulator has `LaterWritesStand` for it |
| The oracle's `Trial` accepts a guessed item | **Weaker** | It asks whether the action is from 0.7.0 or before, and not whether the replay is. So today's engine may put a new amendment of an old action on any item of the list, where it should ask. `verify`'s page does not say so |
| The oracle's `AmendedInput.of` | **Weaker** | Where amendments meet in one list and the oracle cannot find the item, it takes the model's whole input. A fault in that rule passes, since the engine shares it |
| The oracle's `Judge`, `Subject` and `Judgement` | Stricter | A kept posting whose answer has changed must be asked about |
| The oracle's `View` | As strict | An erased action's look-ups of its own key are empty, like its other reads. The mark is trusted, as before |
| `WaitingEffects` | **Weaker** | An effect with an erased note may wait for nothing while any decision is open anywhere, in the simulator and in fault runs |
| `LimitsHold` | Stricter, but **weaker** in one case | It no longer forgets a limit at a loss. But after any loss it ignores a limit of 0, so steps that leave after the approval has ended pass, up to the old limit |
| `ReviewsEnd` | A little **weaker** | Any stored page counts as a step, where the step's number had to rise. A search that repeats its work under one link gets time. It must still end within five minutes |
| `LaterWritesStand` | Stricter | Calls that only replays make are no longer excused |
| `CausesSortFirst`, `Losses` | As strict | They skip only a review's packets, which are new |
| `PacesTest` | **Weaker** than the promise | A node that loses 40% to steal was to hand over its leaders, and `status` was to name it. At 52% it now keeps a third and has no problem to name. At 54% with 16% idle it keeps all. A slow disk takes three rounds, not two. The manual has the new rule for steal; the changelog does not say that it is narrower |
| `BalancerTest` | **Weaker** | `LeadersSettleTest` has most of its cases, but not that idle leaders go back all at once and to a cold node, nor the five seconds' wait. It gives a node that runs half the time 5 s, where about 4 were promised. It also lets one with steal and time to spare keep its leaders while paused over a fifth of the time, which the manual does not except |
| `OpenLossBugsTest.aTrueHappened…` | **Weaker** than the expected failure, as strict as the promise | The redo may take back a payment after a true `happened`, if it asks again. The money is right only after a second answer |
| `OrderOfCommitsTest` | Stricter, but **weaker** in one way | The read-only correction must now come out right. But the open correction is now the superuser's in the four old cases too, so a fault that only an ordinary role meets would pass them |
| `EffectReviewsTest` | Stricter | Its three cases are kept. Messages are counted, and leaders change during a search |
| `BackupTest.idleGroups…` | As strict | The count is still exact. The four further keys are each node's new mark and old one |
| `RepairBudgetTest` | As strict | The same bounds hold for the whole wait |
| `HttpConnectionsTest` | Stricter | The expected failure must now pass, with the same bound and all 64 places full |

## Refunds and later decisions

| Test | Change | Why |
|---|---|---|
| `WithheldResultsTest.aPlanHoldsAtWhatHasBeenApprovedSinceItWasDrafted` | The card has 11 while the decision is open, and 13 after `keep`. It had demanded 13 at once | That charge left past an open decision about its own action, which is [N6301](bugs/N6301-refund-leaves-on-an-old-review.md) |
| Six cases of `ChangesTest` | An item whose amended number a repair has changed is asked about | [That number may be its id](bugs/amended-numeric-id-passes-on.md) |

## Mending what that reading found

One model made these changes, and **no second reader has checked them.** Each names what it was seen to catch.

| Check | Now | Seen to catch |
|---|---|---|
| The oracle's `Erasures.place` | An erasure's action has its order's stamp. An added call lies behind an erasure that its request awaited, and behind none that was ordered later. Only between those does the record say | `added-call-passes-an-erasure` and `added-call-outlives-an-erasure`, which the old oracle passed |
| The oracle's mark on a late action | Worked out from the same stamp. A call that has moved keeps its mark | `erasure-spares-late-calls`, in `SidesOfAnErasureTest` |
| The oracle's `Trial` | A guessed item passes only in a repair that was ordered before any request with an era | A forged guess, in `AmendedLinesTest`, which the old oracle passed |
| The oracle's `AmendedInput` | It has its own rule, `ListItems`. The engine's result only chooses where that allows two | Two wrong results, in `AmendedInputTest`. In 20,000 random cases it allows what the engine does |
| The oracle's `Calls` (K458) | A call whose input it takes on the engine's word counts as left out, so `verify` says `incomplete` | `RestoredCallTest` |
| `WaitingEffects` | The excuse is gone. A waiting effect's note was never hidden | `erased-effect-names-no-reason`, at seed 307 |
| `LimitsHold` | After an approval has ended, no more is compensated than had been granted by then | `ended-approval-still-grants`, at seed 53 |
| `ReviewsEnd` | Only a page that is further than its partition's last earns time | `ReviewsEndTest` |
| `RevokedAgentsAreBlocked` (K460) | It skips only what a resume commits while the group has no leader | `RevokedAgentsAreBlockedTest` |
| `OrderOfCommitsTest` | An ordinary role makes the correction, but for the replica's | No fault was planted |

These were changed after right runs had failed them:

| Check | Change | Why |
|---|---|---|
| `StateEqualsSerialReplay`, `CellsSwitchWhole` | A repair may be done while its overtaker waits for an absent partition. The overtaker's keys are judged when that is done | [The manual allows it](bugs/seeds-after-the-speed-work.md#the-repair-ahead-ended-first) |
| `MoneyStartsFromTheLedger` | A repair may count from nothing if the ledger's very next entry is that reversal | [It was on its way](bugs/seeds-after-the-speed-work.md#money-from-a-reversal-on-its-way) |
| `ErasedStaysErased` | It reads the whole listing | It kept one erasure for each reason, and so missed one of two |
| `LiveWritesContinue` | An agent may be refused once its revocation has reached a rebuilding coordinator | That block comes before its repair |
| `RevokedAgentsAreBlocked`, `SlipsAreToldFromEarlierWork` | A request follows an order by time as well as by number | An unconfirmed order can be lost, and its number used again |
| `PaymentStory` | A record with no rulings need not be settled | Each resume leaves one, with its question |

`Setbacks` now gives half of the coordinator's resumes from a follower a gap in its pages, where partitions may be resumed too. So seeds of `--losses` have another course.

## A second reading of the changes from 8faa303a8 to cdb6dd9d8

A model that wrote none of them compared these changes with the promises and with the manual of 4ce618cff. **It only read, and ran nothing.** So each "would now pass" is an argument, and no fault was planted to show it.

It did not read new tests, the planted faults, `Grants`, the test kit's `Group` and `Network`, most of `verify`'s new audit of rules, or the engine's fixes. Of the check of records it read only the patch.
Of `SavedLoginTest`, `CitingTest`, `DiskForecastTest`, `EffectReviewsTest`, `PublishedVerdictsTest` and `BusyCluster` it read only the removed lines. It skipped tests that only gained lines.

### Weaker

| Test or check | What would now pass | As strict again if |
|---|---|---|
| `RevokedOperatorTest.withNoLeaderAnywhere…` | An operator who has resumed only the coordinator cannot read the audit trail. This test [caught just that before](roll-call.md), and the product was mended. This time the test was changed | The old steps come back, as an expected failure |
| `ManyNodesTest.aZonesFailover…` | The loss of a zone at 300 ms breaks this test's bounds, for a cause that nobody knows. Its author saw the parent commit fail at 305 and 320 ms. Only the timing was changed, which the rule forbids | It runs at several phases, with the failing ones as expected failures |
| `ManyNodesTest`'s counts | Any number of entries and stored bytes at a keeper, of which a failover may have six. Only the keepers' number and the pages' bytes on the network are bounded | Keepers get bounds of their own |
| `ScenarioWorkTest`, `exchange` | 14% more rounds. The bound was raised to fit, though it was meant to be half above the count | The bound is 0.014, and the extra round is removed or a known issue |
| `WorkMeter` | Pages of any size. `tpcc` is over its bound on log bytes if they count | Pages are bounded apart |
| `SecondDatabaseTest` | Any number of needless questions about backfills, once the story has added a column. The rows must still be right | It demands that the new column was updated after the delete |
| `ResumeSimulationTest`, five cases | In those stories, a needless halt when a node that still counts comes back. The first case marks every absent node as removed, whether or not it has committed anything. No assertion changed | Only contesting nodes are removed, or the halt is asserted |
| `ChangesTest`, six cases | A question where an amended line is still there and a repair has changed its price. The manual of 4ce618cff has the change stay with the item unless that has gone. It is stricter against a change that passes to another item | This is a trade of one promise for another, which the upgrade steps name |
| `MoneyStartsFromTheLedger` | A repair that wrongly counts from nothing, if the posting's next entry is any reversal, however late. Its own or a later repair's will do, and a changed posting is reversed first | The reversal must have been owed before that repair was done |
| `CellsSwitchWhole` | A cell that a finished overtaker has not switched, while an earlier overtaker is unfinished | Each finished overtaker counts by itself |
| `StateEqualsSerialReplay` | A wrong value at a repair's end, under a key that an unfinished overtaker has reached, if it is right by the next check. That overtaker need not be waiting for an absent partition | Only such a waiting overtaker is excused |
| `PaymentStory` | Any unsettled record with no rulings, also in a run with no resume | Only the record whose order is `lost` is excused |
| `LiveWritesContinue` | An agent that is refused for good, after a revocation which was sent during a rebuilding and never became a repair. `barred` is never emptied | The excuse ends with the rebuilding and the order's answer |
| `OrderCostsTest` | Up to twice the cost of an order that tries to overtake, in place of twice that of one which does not | The first cost is bounded too |
| `Feature`, not listed by its author | Of the runs that resumed only partitions, 30% now resume only the coordinator. So the same seeds try fewer losses of partitions | The new runs are added to the old ones |

### As strict, or stricter

| Test or check | Verdict | Why |
|---|---|---|
| `ErasedStaysErased` | As strict | It looks for a lost order in the whole listing. But its comment excuses an order that is listed twice, which was [a bug](bugs/repeated-erasure-after-a-restore.md), and it checks the state of only one of the two |
| `RevokedAgentsAreBlocked`, `SlipsAreToldFromEarlierWork` | As strict | Time and number disagree only where a number was used again. The narrower skip after a resume is stricter |
| `Repairs.update`, not listed | As strict | It allows an empty `lost` record after a resume, and `ResumesAreFailovers` demands every confirmed order |
| `LimitsHold`, `ReviewsEnd`, `WaitingEffects`, `lab/upgrade/run` and its judge | Stricter | Each demands more, or has lost an excuse |
| The check of records: a second webhook id | As strict as the manual | Both manuals allow it. The excuse is wider than its account: an old event passes too, if its second id comes within 3 s of the lost time's end |
| The same: an amendment's citations | Stricter | The manual of 4ce618cff drops them only for an answer to a decision. The check takes a decision of any cause, and today's page on commands only `cited-read-changed` |
| The same: the plan that an amendment joins | As strict | It excuses only a read which its own model finds changed in that plan |
| The oracle's `Erasures`, `Audit`, `Calls`, `AmendedInput`, and `Trial`'s guesses | Stricter | They take less on the engine's word. Where an item has changed, `ListItems` allows both a question and the amendment, so it sees no needless question there |
| The oracle's `Trial.repeat` | As strict | A recorded run is repeated with the code of its time, as promised |
| The oracle's `Released.waits` | As strict, but no second opinion | It changed together with the engine. `WithheldResultsTest` checks the result against what was paid |
| `WithheldResultsTest` | As strict, and stricter under random orders | Both sums are exact, and a step is promised to wait for an open decision about its action |
| `ResumedCoordinatorTest` | As strict | The saved order must now come back by itself. The till's second turn is within the promise, which lets partitions meet after a resume. An audit entry is now refused for a while, and this test does not show that the node keeps it |
| The tests that now use `resumeWithoutPagesFrom` or `chooseSideFrom` | As strict | The same assertions hold after a worse loss |
| `LostDraftsTest`, `CoordinatorGoesBackTest`, `LostStopsTest`, `SelectiveRevocationTest`, `LostMoveTest`, `WaitingCallsInOutagesTest` | As strict in their assertions | Their timing or messages changed. The last allows a switch 1 s, not 0.5, which no promise bounds. The reading did not show that the old schedules failed only in their set-up |
| `ErasureReachTest`'s row under two keys | As strict, for another rule | The promise lets an erasure refuse and say why, and naming both keys must erase both |
| `ResumedOutboxTest`, `ForkSimulationTest.choose`, `BalancerTest`, `Depot`, `Health`, and the count of pages in `RefundsAmidRestartsTest` | As strict | They demand the same results. The first has one more question |
| `RouterTest`, `PacesTest`, `LeadersSettleTest`, `NamesTest`, `MigrationsTest`, `OrderOfCommitsTest`, `RestoredRowDecisionTest`, `RestoredCallTest` | Stricter | Expected failures became assertions, or more is demanded |

### Known issues that went without a fix or a proof

| Line | What happened | Finding |
|---|---|---|
| A rejection on a value that only an absent caller has spoilt | Moved to the limits | **Not proved.** Its test asks after 200 ms, and the same request waits 2 s later. A design that takes a partition which has not answered for absent would pass it. The wider case is only argued. It is an open bug |
| An operator whose revocation was lost can give orders about replicas | Removed | Reads now wait. Orders about replicas are still taken, and the reading found no fix or test for them |
| One side of a fork serves on for a second or two | Removed | That remains for a group whose leader is on none of the nodes that have met. The runbook says "as they meet" |
| A call never runs if its caller has expired | Removed | That remains if the survivor lags by over a day, though `history-lost` now says so |
| A restored row lacks a newer field | Moved to the lines with no test | It is still a wrong result, unasked, beyond the 20 sampled rows. It needs an expected failure |
| Four simulated runs fail | Removed | Seed 810046 was never traced |
| Twelve writes were not served in an upgrade | Removed | The new runs had 1,000 writes a second. The reading found no repeat of that run |
| `why` leads to another row's cause | Removed | It now guesses by the likeness of keys |
| A `send` does not count towards a limit on effects | Moved into the manual | The manual of 4ce618cff makes no such exception |
| A node leads with old code for a second | Removed | It was found to be no bug by reading only |
| A resume loses a confirmed order | New among the limits, with the line on a lost erasure | It is a choice. Such an order could block, and be answered `unavailable`, as during a rebuilding |

The moves of the erasure in a damaged object, of a shared MCP task's old reads, and of what 0.6.0 did not record, have sound arguments. The last has no test.
Three open bugs have no line: `restore status` in [N6609](bugs/N6609-empty-start-forgets-the-restore.md), what remains of [N6301](bugs/N6301-refund-leaves-on-an-old-review.md), and the failure of `ManyNodesTest` at other phases.

### Promises that the manual has weakened

- After a resume of the coordinator, repairs and the audit trail cannot be read until every partition has answered.
- An overtaker's outside effects wait for an absent partition. They were to leave at once.
- An amended item awaits a decision if a repair gives it any other value.
- A `send` does not count towards `--limit`.
- In an outage, a right rejection can wait until the service is back.
- After a restore, an attached database's history is `unavailable` until its adapter has run. A new installation may carry out no waiting erasure, and a take-over sends an erased customer's rows to services again.
- Pauses that steal accounts for move no leader.
- Before these changes, "rejected because of a wrong value" had already become "a value that the repair has found wrong". The new limit rests on that wording.

After that reading, `ManyNodesTest` got its 300 ms back, as an [expected failure](bugs/new-leaders-store-a-repair-that-passes-them-by.md). `ReplicaThreadsTest.thereIsTimeToSpare…` failed once in CI, by reading because a beat had called a second thread for the same turn. It now waits for that thread to find none. `ErasureReachTest.aCopyThatAnUndoHasLeft…`, which demanded deleting what can be another customer's row, now demands a refusal. These three have had no second reader.
