# Twenty faults of 0.3.0, and the tests that show them

Most of these tests had been seen to fail only on the commit before their fix. That does not show that they catch what users met. So each was
compiled against the jars of 0.3.0 and run there, and so were the outside programs that found the faults, on three default nodes.
A fault's number links to why the old checks missed it.

| Fault | Test | On 0.3.0 |
|---|---|---|
| [1](releases.md) A call or a field that an old leader lacks | `DeploymentTest.aCallWaitsForItsHandler`, `…ForTheVersionThatKnowsItsField` | The charge is never made |
| An old leader in a repair | `.aReplayMayAskAnOldLeaderAboutANewTable`, `.aRepairWaitsForALeaderThatKnowsTheNewService` | The machine throws |
| It lacks version 2 | `.aLeaderWithOldJarsReplaysTheNewVersion` | 120, not 1,200 |
| Activation; late code; failed calls | `.aNewReleaseRunsOnlyOnceEveryReplicaHasIt`, `.aCallWhoseCodeIsLate…`, `.aLiveCallThatFailsIsListed` | It runs at once; nothing is listed |
| [2](outside-state.md) An `Error` in the engine | `ShelfTest.aReadThatEndsInAnError…`, `ExecutorTest` | 1,000 reads as absent; the error is swallowed |
| The whole story | `JarHandlerTest.theRowsAtWhichARecursionFailed…` | A row is absent in about half of all runs, as the stack happens to end |
| [3](wrong-clocks.md) Clocks a day ahead | `WrongClockTest` | 200, not 100 |
| [4](failed-syncs.md) A failed fsync | `FailedSyncTest` | The entry is gone with the page cache, and a failed log takes more |
| [5](effects-that-move.md) An effect that moves | `MovedEffectsTest`, 16 of 17 cases | Send, send, void; booked twice; the new before the old |
| [6](every-moment.md) Fields vanish | `UnaffectedValuesTest` | The row reads as absent in between |
| [7](effects-that-move.md#an-unknown-outcome) An unknown outcome | `DeliveryTest.aRefusedRepeat…`, `.anEffectInDoubtIsNotDropped…` | `refused`; `undone` |
| [8](revocation-log.md) A revoked agent writes on | `ReturningPartitionTest` | The write is taken; 2, not 400 |
| [9](wrong-clocks.md) One time for a batch | `RequestTimeTest` | 0 of 100 stay, not 90. The console passes on the same time |
| [10](releases.md) Today's code at the old time | `DeploymentTest.aCallThatExistsOnlyInTheReplay…` | 2,400, not 2,360 |
| [11](rules-that-were-wrong.md) A fix by hand | `HandFixTest`, `CommandsTest.aWriteCitesWhatItsUserHasRead` | Nothing is asked |
| [12](rules-that-were-wrong.md) A field added meanwhile | `AddedFieldTest` | Nothing is asked |
| A kept insert; a kept edit | `KeptWritesTest` | A stock of 0, not 100; the edit is in no row |
| A discarded plan | `SerialTest.aDiscardedPlanLeavesNoGap` | The next number is 4, not 2 |
| [13](outside-state.md) An edited handler | `DeploymentTest.anEditThatShowsOnlyOnRepairedValues…` | 2,420, not 2,370 |
| The clock, a static counter | `JarHandlerTest.theClockAndRandomSources…`, `.stateThatReachesAResult…` | They run |
| [14](stopping-a-repair.md) Reopening twice | `ReopenTest` | It is accepted, and a later decision is lost |
| [15](edges.md) The Python client | `test_connection.py` | The child shares the socket; an idle close is `unavailable`; a bad certificate ends the request |
| [16](edges.md) Scopes | `ScopeAndTextTest` | The decision and the refusal hold the planted value |
| A token's newline; `nbf` | `HttpConnectorTest.aTokenIsSent…`, `TokensTest` | The reason holds the token; it is accepted early |
| [17](edges.md) `010`, `~/x`, `2.000` | `ClusterFileTest.refusesWhatItWouldMisread`, `OrdersFileTest.aNumberIsNever…` | All are accepted |
| Odd text | `ScopeAndTextTest.oddText…` | A scan finds 5 rows of 7 |
| `t`, `Total`, `2.5E+3` | `RowFileTest` | All are refused |
| [18](one-fence.md) A siege | `FullInboxTest` | The repair never ends |
| [Over the limit](stopping-a-repair.md) | `OutsideLimitTest.aRepairThatIsOverItsLimit…` | The next repair waits for ever |
| [A partition that is down](effects-that-move.md#corrections-in-an-outage) | `CorrectionsInAnOutageTest` | No correction leaves |
| Stopping a repair | `StopTest` | It does not compile, since there was no such order. `discard` was refused |
| [19](byte-bounds.md) Many look-ups of large rows | `LargeRowsTest.aLookUpOfASmallField…`, `.callsThatEachLookUp…` | 20 MB sent for 100 numbers; a message of 10 MB |
| A chain of look-ups | `.aChainOfLookUpsEnds…` | It never ends |
| Exports | `.aBurstOfExports…` | All 100 are built in one drain |
| A scan's heap | `ScanHeapTest` | It keeps all 50 MB |
| Slow bodies | `ApiTest.bodiesThatStall…` | 429 |
| [Failing effects](effects-that-move.md#failing-effects) | `DeliveryTest.effectsThatKeepFailingHoldUpNoOther` | No good one leaves |
| [A revocation's cost](revocation-log.md) | `RevocationCostTest` | 8.7 MB, where the bound is 6.6 KB |
| A replay that is too large | `ReplacedValuesTest.aReplayTooLarge…` | Nothing is asked |
| [Repairs that wedge](every-moment.md) | `BoundedWorkTest` | 410,536 reads, where the bound is 98,180; an entry of 22.8 MB; 7 MB for a later repair, after 4 |
| [20](edges.md) `fa_IR` | `StoreFolderTest`, `SegmentLogTest.aSegmentThatWasNamed…` | The files are not found. Real nodes do not come up again |
| `noexec` | `RocksLibraryTest`, with a file in the folder's place | zstd does not load |
| Postfix | `SmtpConnectorTest.onlySilence…`, 10 cases | `REFUSED`, which is final |

Porting changed no assertion. It took other constructor arguments, and for `BoundedWorkTest` a counting store under the old test kit. That kit's own
determinism check was switched off for `JarHandlerTest`, where it made the cases fail for a reason that a node does not have.

## What this found

- The first test of a scan's heap passed on 0.3.0. A store in memory hands out its own arrays, and rows are decoded lazily, so keeping them all weighs nothing. It now uses a store on disk.
- The simulator checked reads during a repair, but no planted fault showed that the check could fire. `read-loses-fields` now does.
- A replay was not held to [the limits in bytes](byte-bounds.md#replays), and the rule for [fixes by hand](rules-that-were-wrong.md#totals-calls-and-sales) had four holes.

All 13 programs on real nodes fail on 0.3.0, and 12 pass now. The other compares all that the nodes write around two revocations, and read 1.3 MB and then 8.6.
That is other work: the nodes wrote up to 25 MB in as long a time with no order at all. Once they were quiet, a revocation wrote 0.04 MB, after 1,000 principals and after 10,000.

## Planted faults, run again

| Check | In the simulator, with the first seed that fails | In `lab faults` |
|---|---|---|
| Deployments with crashes | `leader-activates-alone` 2, `new-call-runs-new-code` 2, `failed-call-unlisted` 2, `code-comes-unnoticed` 13, `call-does-not-wait` 23 | `replay-runs-loaded-code`: 12,418 and 2,580 wrong cells |
| Reads during a repair | `read-loses-fields` 2 | `row-vanishes-meanwhile`: 154 wrong reads |
| Effects that move | `twin-elsewhere-missed` 67, `new-before-old` 112 | `moved-booking-voided`: 1,111 duplicates |

A third run of `replay-runs-loaded-code`, at `--scale 0.02`, missed it. Each such run has only one or two deployments, and needs a later repair of the tariff.

The run with `moved-booking-voided` also counted a needless `fixed-by-hand` question, which that patch does not explain. The likely cause was mended at the same time: a new leader kept a question whose debt had
gone, and totals make that common. Seven runs with the same options were right afterwards, which does not prove it.
