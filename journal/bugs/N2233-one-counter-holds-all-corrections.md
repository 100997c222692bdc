# N2233: A refused reversal holds other customers' corrections

- **Found by.** A trial by a model.
- **How it showed.** 30 reversals held up 5,019 corrections. Every payment had read and raised one counter.
- **Cause.** A message waits for each unfinished step whose action wrote what it read.
- **Fix.** None is possible. A mail that says "payment 7" and one that says "we have paid 7 in all" have the same record, and the second is untrue while a step is refused. Following only writes that the repair changed would free a mail that read an unchanged `paid` flag. `context.serial` ties nobody together, and `--even-messages` releases them.
- **Test.** `NumberedPaymentsTest` has both. `norDoesOneFromAField` is expected to fail.
