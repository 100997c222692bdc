# N4712: A file far past its limit exhausts the command's memory

- **Found by** an outside check of public bug reports, by a model.
- **Cause.** Keys, holdings and rules were each read whole before their limit was checked.
- **Fix.** Keys stop at the first past the limit, holdings are counted in a first pass, and rules are read up to the 3 MiB that their parser takes.
- **Test.** `KeyFileTest.theReadingEndsAtTheFirstKeyPastTheLimit`, and `RuleFileTest.aFileThatNoArrayCouldHoldIsRefusedByItsSize`. The first pass over holdings has no test of its own.
