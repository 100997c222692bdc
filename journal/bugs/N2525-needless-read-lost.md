# N2525: Readers of writes that a loss had left awaited `read-lost`

- **Found by** the simulator, at c6269269: seeds 512470294207 and 452704485488, and 1406 of `--losses`.
- **How it showed.** A redo changed a value that had been read shortly before the loss. Its reader was asked about, and not replayed.
- **Cause.** A loss was dated from the clock's lease, up to 0.25 s before the last action that is left.
- **Fix.** A new leader finds its last action, and no loss begins before that. Serial numbers skip as many as before, or up to 25,000 more.
- **A wrong guess.** A microsecond before that action seemed safer, but the second seed read at that very clock. A redo still checks such a read, since it may have seen a lost repair.
- **Cost.** A binary search of up to 19 reads when a leader opens.
- **Test.** `LostWorkTest.butNotWhatReadJustBeforeTheLastActionThatIsLeft`, which failed before. Only the seed shows the read at that very clock.
