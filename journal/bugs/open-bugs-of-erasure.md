# Three open bugs of erasure

Each was found by reading, and is shown by an expected failure. The ideas below were thought through, and not built.

## A waiting bill, and an order that names only the service

The database never hears of that order, so nothing proves that the bill is older. `ErasureWithRulesTest.norIfTheOrderNamesOnlyTheService`.

| Idea | Why not |
|---|---|
| Go by the commit's time | A database with a slow clock would lose her new invoices |
| Have the order wait for each database that sends to the service | While an adapter is down no such order ends, and all bills until its return count as earlier, as in [N5701](N5701-erasure-drops-anothers-invoice.md) |

## A new call that overtakes the order

Its receiver was down, and runs it before the coordinator's word arrives. The order is still `erasing`, so the two are concurrent, but the call's era says that it is later. `OpenErasureBugsTest`.

| Idea | Why not |
|---|---|
| Hold every call of a later era | All keys' calls then wait for the coordinator, which was N5403 |
| Tell all partitions the hashes of the open orders' keys | Up to 10,000 in each mandate, and every partition would hold what identifies her |

## A plan counts a posting to an erased key

The sender makes the forecast, and only the receiver knows of the mark. It would take a question to the receiver for each posting, in every plan. The count errs upwards, so no limit is passed unseen. `OpenErasureBugsTest`.

## Not reproduced

A `history-lost` list that names her. After a restore with a lost refund, the list had expired by `gone`, whether its question was closed at once, after 25 days or after 60. An open one held the erasure back.
