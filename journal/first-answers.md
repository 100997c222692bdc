# An order's first answer stands

## The problem

A node that is paused keeps the requests that it has read. The client repeats its order elsewhere, gets an answer, and goes on. When the node wakes, its copy arrives after any number of later orders.

Five classes each checked idempotency keys in their own way. An outside check, by a model, found three that let such a copy act: an erasure (N4603), a webhook (N4111) and `decision holds` (N4107).
Going through every kind of order showed five more:

| The first answer | What the copy then did |
|---|---|
| `not-found` to an unblocking, since nobody was blocked | It let in an agent that had been revoked since |
| `not-found` to a webhook's removal, or success before another removal | It removed a later webhook of that name |
| `revoked`, to any order | It ran once its author was let in again |
| Success to the second of two operators' words about effects | An hour later it counted as the first word of a new order |
| `not-found` to a release of named effects | It could free them once a repair listed them |

## The rule

`FirstAnswers` is the one way in at the coordinator. It checks the key, the [roll call](roll-call.md) and the author, and stores the result or any refusal that is not retryable.

| Orders | Where their first answer is kept |
|---|---|
| About repairs, erasures, webhooks, endorsements and releases | `FirstAnswers` |
| About outside effects | Also in each outbox, by `Resolver`, since a node reaches the partitions one by one |
| About nodes and deployments | In the topology, by `KeyedOrder`, since they must work while the coordinator is halted |

| Also weighed | Why not |
|---|---|
| Store only conflicts, as before | Three rows of the first table are other refusals |
| Let an order expire | It needs a clock that the paused node and the coordinator agree on |
| Store a hash of an erasure's keys, to tell a reused key | It would outlast the keys. They are compared with the order itself while that has them |

A repeated addition of a webhook that has since been removed gets a conflict, and not its first answer. That had the secret, which the removal has deleted.

Webhook orders that 0.7.0 took have no first answer. They are known by their entries in the audit trail.

## What it costs

A refused order is stored for good, in about 200 bytes. A revoked operator's client that draws a new key for each try adds one each time, until its token expires.
A program that repeats a refused order under the same key, once the cause is gone, now gets the refusal again. The clients draw a new key for each call.
