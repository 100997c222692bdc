# Later orders in a damaged backup

## The problem

A restore must repeat the erasures and blocks that followed its time. It read them from the coordinator's last state, which fails in two ways (N5203).
Damage anywhere between the last base and the end leaves no last state. And after a resume the last state lacks orders that an earlier chain has.

## The options

| Option | Why, or why not |
|---|---|
| Refuse the restore | Damage is the usual reason to choose an earlier time, so it would leave no way back |
| Try earlier times until one can be planned | Each try reads up to an hour of indexes again. It finds no order after the damage, and none that a resume has lost |
| Read every index after the cut | A node writes one a second, so a week on three nodes is 1.8 million requests |
| Upload the orders as objects of their own | A second writer of each order, and earlier releases' backups have none |
| **Replay each chain from its last sound base, and keep the puts of batches that no longer fit** | Chosen. With one chain and no damage it reads the same logs as before |

Only the last was built. The scan of a chain ends once a later chain has shown itself and this one has been silent for 30 s, or at the last time that a node's head gives for it.

The scraps are no consistent store. Only the erasures' tables and the revocation log are read from them, since one batch writes each such record whole.

## What it leaves

- From scraps, a revocation whose repair was not done is known only as a block. Its range is lost, and so are the other orders of that time.
- If the damage hides a reinstatement, the agent stays blocked.
- Clients are served although an erasure may be unknown. Only the operator's own records can tell, so the restore holds outside effects and says so until it is answered.
- Partitions' logs also name erased keys. They are not read, since that would replay every group to its end.
