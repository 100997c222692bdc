# N5403: After any erasure, calls to a returning service waited for the coordinator

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** Billing had been down for an erasure in another service. No call ran there, for any key, until the coordinator was back.
- **Cause.** The same fix held every action whose era was later than its partition's.
- **Fix.** Only an erased key's new requests wait, and all while the partition may have lost an order.
- **Test.** `LateAfterErasureTest.anotherKeysCallsDoNotWaitForAnOrderThatTheirReceiverHasMissed`.
