# K321: What the simulator and the fault runs never meet (also K322 and K173)

Found in a reading of the checks, by a model. `RandomLossesTest` was added where a wrong payment seemed likeliest, and found three bugs.
The rest of this table comes from a search of the tests' sources.

| Feature | Random check | Other tests |
|---|---|---|
| The runbook after a loss, `--sent-key`, and adjustments with resumes | `RandomLossesTest`, with no faults | `LostWorkTest`, `RestoreTest` |
| `send`, `happened`, `lost`, `failed`, `adjustedBy`, `onLeft` and two approvers | `lab simulate --payments` | `RandomPaymentsTest`, `RandomAdjustmentsTest` |
| `ignoringReceipts` | None | `RerunTest` |
| Attached databases | `SecondDatabaseTest` | `LifecycleTest`, `TrapsTest` |
| Sign-on and `on-call` | None | `SignOnTest`, `WhoIsWhoTest` |
| Webhooks | None | `WebhookTest`, `EventFinderTest` |
| MCP's noted reads, and bundles | None | `McpCitingTest`, `CitationsTest`, `NoReadIsLostTest` |
| Forks with `replica choose` | `ForkSimulationTest`, without the engine | `ForkedGroupsTest`, `ChosenOrdersTest` |
| `--start-empty` | None | `LostCopiesTest`, `NewDisksTest` |
| `unpick deploy`, `node join` and `node remove` | `OperatedClusterSimulationTest`, on a model of the node | `RolloutTest`, `NodeCommandsTest` |
| A lost zone | None on real nodes | `PlannerSimulationTest`, `ReplicaPlannerTest` |
| Floods | None | `FloodControlTest`, `FairQueueTest` |
| Expiry, patches, money limits, closed questions and resumes that lose writes | Only the simulator | `GoingBackTest` resumes real nodes |
| A real backup, healing and real long outages | Only `lab faults`, with options that CI does not give | `BackupTest`, `RandomPlaceFaultsTest`, `HealingTest` |
| Long outages with expiry | `lab simulate --outages` | |

No check was found for:

- `limits.repairPercent`;
- a real `fsync` that fails, of which `FailedSyncTest` has only the aftermath;
- adjustments of effects that have moved;
- long outages together with resumes or restores;
- a resumed coordinator together with patches or expiry;
- the full-size `together` and `night --scale 30`, run to their checks.
