# Handlers edited without a new version

Nodes now [keep old code](releases.md). This check remains only for history that 0.3.0 ran with other jars.

## Problem

The docs warned against editing a version that has history, and nothing enforced it. In `EditedHandlerTest`, a fee of 50 added to version 1 made a repair
charge an old order 450, where 400 was right. Nobody was asked.

## Options

| Option | Why, or why not |
|---|---|
| Hash the bytecode, and refuse to start or to replay | Every refactor, library upgrade and recompile would stop a deployment or flood the inbox |
| Run the loaded handler on the record before every re-execution | Needs no state, but runs each handler twice in every repair, also where nothing was deployed |
| **Do that only for actions that other code may have run** | One register in each partition. With one jar throughout, no check runs |
| A new cause, `handler-edited` | A node of 0.2.0 could not decode it. It is `handler-missing` with its own sentence, and the same choices |

## Choices

- The fingerprint covers all of the cluster's jars and their settings. Too wide a fingerprint costs only checks, which pass.
- `LoadedCode` stores it, the clock since which every leader has had it, and the leader's first batch. A batch's id holds its term, so a store whose last batch is of
  another term has had a leader of 0.2.0, and the stretch starts anew. The mark joins the leader's first batch and causes none.
- The witness is the action's earliest run that succeeded or was rejected. A later one may come from the edited code, and would then condemn the right code when it is put back.
  Failures show nothing: the meter or a service that was not loaded yet can cause them.
- A new read is a common edit, and a hoisted read is a harmless one. The recorded run's results cannot depend on a cell that it did not read, so the check borrows that cell from
  the draft, and still compares results. It gives up if the value contradicts a recorded guard, or if the run is then rejected.
- Results are compared as sets, and JSON in canonical form, so that reordering steps or members raises nothing.
- The scout is not checked: its predictions are never trusted. The history loader has the jars' fingerprint, and each `deploy` of the test kit has a new one.

## What cannot be detected

Two handlers that agree on an action's recorded reads, and differ on its repaired ones, leave the same record. Only the old code tells them apart. 0.3.0 kept no copy of it, and only the fingerprint of its last jars.
So for an action from before those jars, no test of today's code can find such an edit, and old jars that an operator brought could not be matched to their time.

What is left is to ask about every such action that a repair runs again. Any change to any jar or setting moved that fingerprint, so this would hit users who never edited a version, as 0.3.0's manual told them not to.
A night with 750 decisions ran 79,000 actions again, and a chain would take one order for each link. We first left it at that, and then built it, since a silent wrong value is worse: see [K15](bugs/K15-edited-handler-on-old-history.md).

## Measured

With the check forced on for every action, in a scratch copy:

| Run | Checks | Alarms |
|---|---|---|
| `lab simulate`, seeds 1 to 22,000, no failures | 4,073,901, and 3,829 more that the record could not answer | 0 |
| 5,000 more seeds, with extra reads and look-ups of the draft in each check | 837,186 | 0 |
| `StoredDataTest` | 51 | 0 |
| `lab bench night --history 0 --scale 0.1 --rate 2000 --shape compact --seed 1 --warm-up 10 --no-references` | 120,966, the nodes' drills included | 0 |

That night took 0.99 s and 7.6 s of CPU with the check forced, and 1.19 s and 8.2 s without, when no check ran. Both left 214 decisions. It was one run each on a busy machine, so the cost
is only known to be below that noise. The simulator's deployments now change the fingerprint, so ordinary seeds keep testing for false alarms.

On three real nodes, the café's jar was edited and rolled out. The plan asked about the order. With the old jar back and the plan discarded, the repair re-executed it.
A plan that is not discarded keeps its question. A leader of 0.2.0 was tested only as a leader that leaves no mark, in `LoadedCodeTest`.

What the check misses is in [the manual](../docs/build/handlers.md#changing-a-service).
