# Thirteen more sequences of orders gave wrong values

- **Found by:** A review of the code, by a model, which predicted them.
- **How it showed:** Each lost, pinned or revived an earlier order.
- **Cause:** An action had one verdict.
- **Fix:** See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest`, `StoppedOrdersTest` and `OrderLawsTest`.
