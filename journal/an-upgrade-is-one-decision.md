# An upgrade is one decision

## The problem

An outside check found that an upgrade's parts could disagree (N4203, N4205, N4208). A node's file outlived a failed upgrade, `switching` had no way out while a node was down, and `done` rested on one node's word.
The topology's records are [frozen](format-changes.md), so there could be no new stage or member. All of this was settled by reasoning, and only the chosen options were built.

| Question | Chosen | Against the others |
|---|---|---|
| When is it done | The stored stage is `DONE` at the first node's word, and its notes name the rest. It is listed as `finishing` until they are empty | Staying in `SWITCHING` would let one dead node hold every repair and deployment. A check in the command alone would not reach the command of 0.7.0, with which the next upgrade is ordered |
| When can a decided upgrade fail | All that answer refuse, lead every group, and are its majority | The others can then have converted nothing, and never can. A plain `--cancel` would have no such proof. A majority of the nodes is not enough, since a group may lie on the rest |
| What may a node's file start | The build with the decided digest. The file keeps the switch before it, which counts again after a failure | Deleting the file would forget that earlier switch, and a service manager may still start the build from before it |
| How does a node that missed the decision learn the digest | From a header of its peers' `/health/live` | Its own copy of the topology may be from before the checks |
| When does a leaving node stop waiting for outcomes | When a peer runs the new build and cannot link | A shorter time limit would lose outcomes in every upgrade with a slow receiver |

## What it leaves

- A node that is down while an upgrade is taken back still has its file. If its link is there too, it starts the new build and is cut off, until the owner removes that. The upgrade's notes say so.
- If a group's majority is down during a failed switch, repairs wait until it is started.
- The earlier release makes the decision and does the waiting. So from 0.7.0, only the check and `finishing` are new.

## What was run

`HISTORY=400000 lab/upgrade/run --switch 4ce618cff` ran twice at 1,000 writes a second, on eight cores of a machine with a load of 70 to 140. No write was unserved in either.

| Seed | Longest write | Verdict |
|---|---|---|
| 307436464 | **15.7 s** | **Failed** for that wait, and the oracle called it wrong. The harness had given it `{"erased":true}` as decisions' inputs, which a repair's view shows after any erasure in their partition. It now takes them from the listing of decisions. That run was not judged again |
| 1186932156 | 5.6 s | Right, with that harness |

The wait after the switch was not profiled, and nothing was changed to shorten it.
