# A waiting bill put an erased customer back into a service

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** One order erased her in the database and in billing while the adapter was down. Her bill was then sent, and billing had her invoice again.
- **Cause:** The transaction got the [era](../erasure-eras.md) of its recording, though it was committed before the database's erasure.
- **Fix:** While an order waits for a database, what that reports is from before the order. She is charged, and the call loses its writes. An order that names only the service still cannot be placed among the database's waiting transactions, so those count as later.
- **Test:** `ErasureWithRulesTest.aBillThatWaitsDoesNotBringItsCustomerBackIntoAService`.
