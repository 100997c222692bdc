# Resuming from a leader that had been replaced

## The problem

A check of clients' records on real nodes found a bill without its order, and no question. The survivor of a resume had been the leader. It was cut off at 16.75 s, the others elected one that ran actions from 16.99 s, and the old one
went on appending until 17.35 s. The resume committed that tail, and dated the loss from its end. So nobody looked for the calls of actions that were lost before then.

The engine assumed that a survivor's log is a prefix of the lost one. The simulator only ever resumed from a prefix.

## Options

| Option | |
|---|---|
| Date the loss from the last election | A leader of a month puts a month in doubt |
| Have peers remember where each leader's log began | Exact, but it needs a witness, and new stamps |
| Write a batch whenever a ceiling has committed | Exact on an idle partition, at twice the batches |
| **Store the highest clock ceiling that the leader knew to be committed** | Chosen. It joins a batch that is written anyway, at most once for each ceiling |

Every other leader starts at or above a committed ceiling, so no lost action is below it. Under load the ceiling is ahead of the last action, and the loss is dated as before. After an idle time it begins one write earlier than it need.
A restore's cut has only committed batches, and keeps its exact time. So does a loss that a peer shows with the stamp of the survivor's own leader.

## Checks

`PartitionGoesBackTest.alsoIfItsLogEndsInWhatALeaderDidAfterItWasReplaced`. In seeds with deposed leaders, the simulator now cuts a leader off, lets clients go on writing to it, and resumes from its replica.
