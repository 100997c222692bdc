# A waiting bill put an erased customer back into a service

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** One order erased her in the database and in billing while the adapter was down. Her bill was then sent, and billing had her invoice again.
- **Cause:** The transaction got the [era](../erasure-eras.md) of its recording, though it was committed before the database's erasure.
- **Open.** A fix dated whatever a database reports before the first order that waits for it. That lost other customers' data, and was taken back: see [N5701](N5701-erasure-drops-anothers-invoice.md).
- **Test:** `ErasureWithRulesTest.aBillThatWaitsDoesNotBringItsCustomerBackIntoAService`, which is expected to fail.
