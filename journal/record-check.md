# The record check

**Problem.** `lab faults` judges through the product's own decoders and oracle, and has never set two approvers, a webhook or `unpick deploy`.
So a model that wrote none of the product recorded what clients, a provider and a webhook's receiver sent and got, over HTTP alone, and judged that with its own model of three services.
The recorder is a throwaway Python program, kept outside the project.

Seven nodes ran on three cores. Billing had three to itself, and the rest shared four, with a grace time of 8 s. Eight clients asked for 150 skewed requests a second.
An operator revoked, narrowed, planned, stopped, reinstated, unblocked, amended, decided and reopened. Repairs of over 300 actions needed a second approver.
Nodes were killed, paused, stopped, cut off in one direction or both, wiped, drained, and left dead until the cluster healed. All were killed at once, and so was all of billing.

## The promises

The last column names edits to a right record. All 24 were caught.

| Promise | From | Judged by | Spoilt by |
|---|---|---|---|
| What is acknowledged is in the record, and stays | Brief | Each answer against the exported history | Dropping an action |
| A refusal that says so has saved nothing | [API](../docs/reference/api.md) | No action lacks an answer | Adding one |
| A repeated key gets its first answer | [Concepts](../docs/start/concepts.md) | Repeats of old requests, some with other input | Changing one |
| Reads are linearizable, and nothing outside the closure changes at any moment | Brief | Each read and look-up fits a moment of its request, under rulings that could show then | An old value |
| A key goes straight from recorded to repaired, and a plan changes nothing | [Repair](../docs/reference/repair.md) | The same for each live answer, in order | Changing one |
| State equals a serial replay under the rulings, and each re-execution counts once | Brief | Every row, at each quiet point | A row, or a ruling |
| A revoked agent is blocked, until it is unblocked | Repair | Each answer's time against the blocks | Moving a block |
| Each compensation happens once, and the old goes before the new | Brief | The provider's log, and a ledger of postings | A second payment, a lost void |
| Everything affected is listed, and ends | Brief | Listings against the model. Nothing is pending once decisions are answered or steps released | Emptying a listing |
| A status only moves forward | Brief | Listings every second, during repairs | Lowering one |
| No decision is missing or needless, and a receipt is stale only if it is wrong | [Decisions](../docs/reference/decisions.md) | The open decisions against the model | Dropping one |
| Live writes go on, and are fenced only in a repair | Brief | Every request ends. No read is refused | Redating a refusal |
| The feed has every change | [Mirror](../docs/build/mirror.md) | A follower's copy against the export | A difference |
| What an absent service cannot change is published without it | [Outages](../docs/operate/outages.md) | Seven tables against the model, while billing is down | Judging by the rulings before |
| A listing names what is down | API | One in each outage | Calling it whole |
| A large repair shows nothing until two have applied it | [Security](../docs/reference/security.md) | Its orders, and all reads before the second | Dropping or delaying the second |
| Each end is told, signed, under one id | [Webhooks](../docs/operate/monitoring.md#webhooks) | A receiver that fails one request in ten | Dropping or redating events |
| A dead or drained node's replicas move, and a deployment ends, while the cluster serves | [Nodes](../docs/operate/nodes.md) | Waiting for each | The first run's deployment failed |
| A small repair overtakes, counts as the earlier, and leaves the same state. It ends in an outage that it cannot reach | [Overtaking](../docs/reference/repair.md) | Amendments approved just behind revocations. A read may show either repair alone | Leaving its row as it was |
| A flood is refused first, and saves only what it was told | [Overload](../docs/reference/operations.md) | Nobody else is `overloaded` within 8 s. The flood's counter against its answers | A bystander's refusal, or the counter |

**Not judged:** the others' latency in a flood, the brief's sizes (25,000 writes a second, 200,000 readers, 50 services, 30 days), mail, money, patches, labels, MCP, sign-on, attached databases, resumes, restores, power cuts and wrong clocks.

## Runs

| Commit | Seed | Writes | Faults | Verdict |
|---|---|---|---|---|
| `cc9e579c` | 752989 | 59,865 | 10: four outages, two healings, a wipe, a deployment | **The deployment failed.** The other complaints were traced to the checker, and the record was not judged again |
| `da7164b4` | 787575 | 59,193 | 13: three outages, a healing, two wipes, a deployment, all killed | Right at three quiet points. **The fourth was not judged** |
| `da7164b4` | 499758 | 21,755 | 19: an outage, three drains, and kills, pauses and cuts | Right |
| Before `b8e131cf` | 599160 | 12,977 | 6, with a flood. Two overtakings | Two complaints, both the checker's |
| `5d943513` | 602033 | 30,469 | 18: three outages, two healings, a flood, a deployment, all killed. Five overtakings | Right. 53,000 of the flood's 72,000 writes were refused, and nobody else's |

In the first, the checker did not know that [steps wait for open decisions](correcting-once.md), and took a small repair for one that needed two.
In the second, the take-back of a stop waited at `needs-approval`, which the operator never gave. It had no limit and no holding question, which leaves a relapse.
In the fourth, the model expected a row before it was made, and took every `overloaded` for an early one. Two bystanders had got it after 8.3 s, on a machine with six times too few cores.

## What was found

| Find | Root |
|---|---|
| No cluster with a connector could deploy, or be joined | The connector's type was written as a YAML tag, and lost. `DerivedFilesTest` now carries each kind of setting through |
| An election made a small repair wait for a second approver | It is with [that feature's other finds](two-approvers.md#where-it-met-other-features) |
| A plan drafted in an outage paged nobody | It stays at `drafting` |
| `unpick decision` exited 0 though it had only made a plan for two | It dropped its repair's exit code |

**Refills.** A wiped node was killed three times while it was refilled, with a repair and a peer's restart in between. It kept what had arrived, and as the only survivor it gave the same rows.
A history file that was damaged by hand after it had arrived and been checked was installed as it was. Like any later rot, it was found when it was read, and stopped the replica.
