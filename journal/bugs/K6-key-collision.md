# Another request under a used key was acknowledged and not saved

- **Found by.** A reading of the code, then reproduced by an outside check, both by models.
- **How it showed.** `add 2217` and then `add 27200` under one key both got 200, with the first action's id.
- **Cause.** Equal 32-bit hashes were taken for equal requests, though the record has the input.
- **Fix.** `Repeats` compares the handler and the recorded input.
- **Test.** `RetypedRequestTest.anotherRequestWithTheSameHashIsNoRepeat`.
- **What failed.** A `save` records only the fields that it changed, so at first the hash still had the say for the rest. A save under a key now also records 144 bits of its SHA-256
  (`SaveTest.anotherSaveWithTheSameHashIsNoRepeat`).
- **Cost.** 25 bytes and one digest for each such save. A save from before the upgrade has none, and is recognised only if it would write the same again. Otherwise its retry gets `key-reused`.
