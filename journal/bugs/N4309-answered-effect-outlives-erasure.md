# N4309: An effect that somebody had answered outlived its erasure

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** Her key and payload stayed in the partition's files for ever, and were shown again once the action had expired.
- **Cause.** Answered effects are copied to where they never expire, and hiding went by the action's record.
- **Fix.** After each erasure, and at each election while one is open, a pass blanks the copies of erased keys. The marks are cleared only after it. In an attached database it blanks all earlier copies, since an effect there has no key.
- **Left.** An erasure whose marks 0.7.0 has already cleared cannot be found in the copies.
- **Test.** `ErasedIsHiddenTest.anEffectThatSomebodyAnsweredKeepsOnlyTheAnswer`.
