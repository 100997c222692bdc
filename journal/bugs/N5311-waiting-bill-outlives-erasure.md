# A waiting bill put an erased customer back into a service

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** One order erased her in the database and in billing while the adapter was down. Her bill was then sent, and billing had her invoice again.
- **Cause:** The transaction got the [era](../erasure-eras.md) of its recording, though it was committed before the database's erasure.
- **Tried first:** Dating whatever a database reports before the first order that waits for it. That put it before all later orders too, and lost other customers' data ([N5701](N5701-erasure-drops-anothers-invoice.md)).
- **Fix:** The era lists the orders that still wait for the database, and is before just those. Listing all of them would add a day's orders to each call of a day's backlog, so past the first 32 it has only those for a key that is among the sent values.
- **What it leaves:** Behind those 32, a handler that works her key out still makes a row. An order that names only the service does not wait for the adapter, so nothing proves that a bill is older.
- **Tests:** `ErasureWithRulesTest.aBillThatWaitsDoesNotBringItsCustomerBackIntoAService`, `norIfItsHandlerWorksOutWhoSheIs` and `norBehindOtherOrders_norThroughARepair`.
