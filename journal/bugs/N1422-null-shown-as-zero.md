# N1422: Plans and histories showed null, and long numbers, as 0

- **Found by** an outside check of attached databases, by a model.
- **Cause.** A number is a text and a counter, which were listed as two changes.
- **Fix.** They are joined, and a row that is absent on one side has no values there (part of K124).
- **Test.** `ValuesTest.aPlanShowsANumberOnceAndAsItIs`.
- **Cost and limits.** The finder also saw `repair cost` name the generic table. That was not looked at.
