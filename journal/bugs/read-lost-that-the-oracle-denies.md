# Readers awaited `read-lost` if a whole leader was lost

- **Found by** the simulator: `./unpick lab simulate --seeds 1 --seed 209704005492 --losses` failed `StateEqualsSerialReplay`, first with `needless_decision`. Seed 190548547681, without `--losses`, had the same cause.
- **Who was wrong.** The engine. The manual asks only about an action that looked up a write which is lost. Partition 4 had lost no action, and the look-up was 14 microseconds before its last. A revocation had changed the value.
- **Cause.** If a peer shows the stamp of a leader that this history never had, the loss [begins a lease early](../resuming-from-a-replaced-leader.md#one-request-in-both), to cover the calls of a replaced leader's tail. `read-lost` used the same time, though no lost write is in that lease.
- **Fix.** `HistoryLost` records that margin, and a changed look-up within it is replayed. The redo visits as much as before. A loss that an earlier release stored has no margin.
- **Test.** `LostWorkTest.norIfALaterLeaderIsLostWhole`, which failed before. No check was changed.
