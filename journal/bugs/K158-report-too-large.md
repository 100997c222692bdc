# K158: Long values could stop the adapter

- **Found by** a reading of the journal, by a model. A test then showed a case.
- **Cause.** A report was bounded only in cells. With values that JSON escapes, it passed a request's 8 MiB at every try. [N1408](N1408-one-transaction-stops-adapter.md) has the other cases.
- **Fix.** It is bounded in characters too.
- **Test.** `TrapsTest.noReportIsLargerThanANodeTakes`.
