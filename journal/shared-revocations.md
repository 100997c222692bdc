# One copy of the revoked names for a node

## The problem

Every partition has a copy of the log of revocations, and every live write asks it whether its principal is blocked. Each leader decoded that log into a trie of its own, at about 400 bytes a name.
So 15,000 names killed default nodes that led 32 partitions each ([N4502](bugs/N4502-many-revoked-names-kill-nodes.md)). The aim was 100,000 names at 250 replicas a node, at no cost to a write.

## The options

Only the last was built. The rest is reckoned.

| Option | Why, or why not |
|---|---|
| A table of names in each store | Each write would ask a cache, and 40,000 agents fit no leader's share of one. A repair's jobs need a snapshot that any thread can read |
| One log for the node, in place of the partitions' | A partition must act on what its own history has, and copies differ after a loss |
| One map for the node, with every version of each name | Keeps each name's three states for good, and needs a second map for each fork |
| Share immutable states, found by the log's `digest` | That hash leaves out ranges and clock values, and is frozen. Two different logs could share a state |
| **Share immutable states, found by a hash of all their bytes** | Chosen. A write does what it did: one look in the same trie |

## How it works

`LogState` is what a log says after some change. Its mark is 128 bits of a SHA-256 over the last mark and the change. A process keeps a weak map from marks to states.
The first group to take a change builds the next state, and the others find it. Equal marks mean equal contents, so sharing changes no answer, and a simulated run is the same with or without a hit.

- **A new leader reads no change.** A store has its log's marks in a new table. One that 0.7.0 wrote has none, and its first leader reads it through once.
- **A leader that is behind** would find its state collected, and build all of it again. So the state of 13 changes keeps those of 12 and 8, and so on by the bits of the count. The store has those marks too, and loading starts from the latest that is known.
- **Groups that open together** load one at a time, or a node's start would build a copy for each.
- **A whole change starts the hash afresh.** Partitions come to one from different versions, and would otherwise never share again.
- **An order with a range** has a clock value for each partition, which took 80 bytes in a tree. It takes 12 in `PartitionClocks`.

The hashes by which a coordinator knows its own past are now built when it first asks. No partition does.

## What it costs

For each change, every leader encodes it once more and hashes it, and stores a list of about ten marks. A write's path is unchanged, so it was not timed.

On crowded cores, three nodes of 512 MB with 250 replicas each took 100 orders of 1,000 names in 15 minutes, and then a kill. After a full collection their heaps held about 210 MB at 1,000 names, and two held 330 MB about halfway, in the middle of an order.

## Left

- An order's own names are still copied for each leader while it is open: 83,000 entries on that node.
- A whole change, which follows a resume of the coordinator, is one message with every name.
- Each order with a range keeps its clock values for good, in the heap once and in every store. 10,000 such orders with 2,000 partitions would take 240 MB of each heap.
