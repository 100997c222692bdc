# Another request under a used key was acknowledged and not saved

- **Found by.** A reading of the code, then reproduced by an outside check, both by models.
- **How it showed.** `add 2217` and then `add 27200` under one key both got 200, with the first action's id.
- **Cause.** Equal 32-bit hashes were taken for equal requests, though the record has the input.
- **Fix.** `Repeats` compares the handler and the recorded input.
- **Test.** `RetypedRequestTest.anotherRequestWithTheSameHashIsNoRepeat`.
- **Costs and what failed.** A `save` records only the fields that it changed. Those and the row must agree, and for its other fields the
  hash still has the say. Recording them would change what is stored for every save.
