# N4301: A late result deleted an erased key's new rows

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** A carrier answered for a label after its customer had been erased, had signed up again and had paid 300. Both new rows vanished, and her refund was dropped.
- **Cause.** An action that seemed to belong before the erasure had the whole key erased again.
- **Fix.** The late action loses its own writes, and no key is erased twice by one order. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.aLateResultLosesItsOwnWrites_andHerNewRowsStay`, and `LaterWritesStand` in the simulator.
