# A take-over brings an erased customer back into a service

- **Found by:** An outside check of the operator's tools, by a model.
- **How it shows:** She is erased in the database and in billing, but her bills stay for the tax office. A new cluster reads them, and billing has her invoice again.
- **Cause:** The order went with the old cluster.
- **Open.** The manual and the adapter's warning now say to erase her again. Since the database [keeps each entry's era](reread-bill-outlives-an-erasure.md), that can be done before the adapter starts.
- **Why the database cannot do it:** It would have to keep her key for as long as the journal has the bill, and it never hears of an order that names only services. Marking the bills instead needs to know whether the order named the service, which its frozen record for the database does not say. Leaving them unsent would also lose what they add under other keys.
- **Test:** `RereadingTest.aTakeOverLeavesAnErasedCustomerOutOfAService`, an expected failure.
