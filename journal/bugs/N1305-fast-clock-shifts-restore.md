# N1305: one fast clock moved `restore --at` into the past

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** Rows that were acknowledged 20 s before the time were gone.
- **Cause:** `--at` was compared with commit times, which follow the fastest clock.
- **Fix:** Each node notes how far commit times are ahead of its clock, whenever that changes. `WallTimes` translates by the median of the nodes that were uploading.
- **Test:** `UntrustedPlaceTest.oneFastClockMovesNoRestoreIntoThePast`.
- **Cost and limits:** A lead under 250 ms is ignored. Times that 0.5.0 uploaded have no notes. While commit times wait for a corrected clock, each round puts one more empty object, and a cut is exact only to a round. The slowest clock was turned down as the measure, since one slow node would then bring later damage back.
