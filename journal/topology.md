# The cluster holds its topology

## The problem

Each log knew its members, but only the cluster file said where a group should be. A dead machine left its groups with two copies until somebody
wrote a placement for each of them, on every machine: 200 edits for one of 30 nodes with 2,000 partitions. Adding a node was refused unless every group was pinned.

## What was built

The shape is that of TiKV's placement driver and CockroachDB's allocator: a time until a node is dead, dead replicas before draining ones before balance, a limit on copies to one node, and a band in which nothing moves.
The topology holds only **wishes**. Members change through each group's own leader, by the code that `replica move` uses, so a wrong or old topology costs copies and never a write.

| Question | Chosen | Not chosen (argued) |
|---|---|---|
| Who starts a round | The coordinator's node polls | Heartbeats to it. A node with an old copy may not know where the coordinator is. One that is not polled asks its peers in turn |
| The coordinator loses history | Its store takes any higher version, and nodes pass on only stored ones. So the latest copy anywhere restores it | Rebuilding it from the groups' logs, which would lose drains |
| The file and the topology differ | The topology takes the file that most nodes have. Only a changed `placement` moves a wish | Writing the topology from `replica move`. That command has to work with no coordinator |
| Members differ from the wish, with no move of the planner's | It waits for the grace time, and then mends that | At once. Its single steps would replace an operator's longer order |
| A hand-written placement | A home, left for a dead node and returned to | A limit. Earlier releases made everybody who added a node write one, so most grown clusters would never heal. `nodes` stays a limit |
| Many silent nodes | Timers stand still | Starting them again, by which one flapping node would keep a dead one from ever being replaced. Letting them run, by which the last machine back from a power cut is replaced at once |
| A new coordinator | Inherits the timers, since every poll carries them | Storing them, which is a log entry a second |

## Balance

Three separate balancers, for count, load and size, can undo each other's moves. So a replica has one weight, and a move must lower the sum of the squares of the nodes' weights, which cannot go on for ever.
Disks have a band of their own, since they differ in size. A test expected two busy groups to part. They parted on two nodes, and on the third the planner moved everything else away, which is as even.
Load is the bytes of a group's log, so reads do not count. Preferred leaders are evened by count only: by load, a cluster of three would hand busy partitions to cold nodes.

A slow node finds itself out, by how late a sleeping thread wakes, and then has a `problem` like a full disk's. That needs no coordinator, which may be on it. A real node that was stopped
for 180 ms in every 200 led nothing 9 s later. The meter does not see a slow disk, or a crowded machine that still wakes sleepers promptly.

## Joining and deploying

A joined node gets an ordinary cluster file, with itself marked, so that every command works on its machine. Both orders need `peers.secret`: a node or a jar can forge any token, which an operator's token must not buy.

| How nodes take up a deployment (argued) | |
|---|---|
| Rewrite each machine's file and jars | The systemd unit makes them read-only, and configuration tools would write them back |
| Swap the catalog in a running node | Every part of a node assumes one catalog. A rolling restart is what the engine is tested under |
| Exit, for the service manager to start again | `unpick up` has none |
| Stop and start inside the process | Chosen. A thread that is stuck in a handler stays stuck |

Once deployed, always deployed would silently ignore a jar that is replaced as earlier manuals say. So a node notes what its own files were when it accepted, and they win once they change.

## What it needed elsewhere

- A node that starts with no replicas gave its first store a third of its heap, and each later one the same. Shares now shrink as replicas arrive.
- `/health/ready` counted a replica that was being filled. Healing fills replicas on every node at once, so a load balancer would have dropped them all.
- A wrong guess: that an empty replica which is ready for its copy knows its leader. It often does not, and every such move was taken back after 30 s. The model could not show that. The first run on real nodes did.

## Runs

`PlannerSimulationTest` passed 1,000 seeds before balancing was added, and 150 after. Its one failure was the test's own: it resumed a group onto the node that it then left dead.

`lab faults --healing --rate 150 --scale 0.005`, on three cores that other work kept busy:

| Seed | Minutes | Nodes lost | Second faults | Repairs | Result |
|---|---|---|---|---|---|
| 154597312943228 | 4 | 13 | 7 | 161 | Right |
| 96709796482698 | 5 | 16 | 10 | 206 | Right |
| 33880898364437, five replicas | 4 | 13 | 4 | 125 | Right |
| 50074079681570 | 7 | 19 | 10 | 184 | Right |

That is too little to put it into CI's short run. The planted faults `silent-zone-is-replaced`, `minority-is-moved` and `rollout-passes-unwell-node` are each caught.

`lab bench heal --no-references --warm-up 20` first ran on a virtual machine of 32 cores whose CPUs waited for their host 40 to 70% as long as they ran. Clients then looked for
moved replicas only after a second without a leader. One more run met its time limit during the check, and gave no figures.

| `heal_s`, first and second | `healed_mb` | `longest_write_ms` | `repair_s` | Result |
|---|---|---|---|---|
| 4.1, 5.0 | 114, 164 | 1,581, at the second death | 7.4 | Right |
| 6.3, 7.5 | 121, 169 | 979 | 11.9 | Right |

Three later runs had a quiet host, and clients that ask for routes as soon as they lose a leader. They include other work on failover, so none of these was measured by itself.
All were right: `heal_s` 3.0 to 3.1, `longest_write_ms` 360, 287 and 238, and `repair_s` 4.4 to 4.7. That is 37 to 57 MB/s, far below the disk's speed.
These stores are too small to tell a move's fixed steps from its copying, and larger ones were not run.

## What remains

- `Foundings`, `Founders` and `Locator` stay. The first founding has no coordinator to ask, and nodes that have all lost their disks have no copy.
- Between a newcomer's first vote and the dead member's removal, a group has four voters of which three run. If the newcomer dies in those milliseconds, the group halts until one of the two is back or it is resumed.
- With `processPerReplica`, no process takes another's replica. Such a cluster heals only onto ordinary nodes.
- `lab faults` neither joins nodes nor uses `unpick deploy`.
- One first start of four nodes, on a machine at a load of 42, had a node that logged one line and was not ready after 80 s. Its stacks were not kept. About 110 more starts did not repeat it, so its cause is not known, nor whether it is this work's.
