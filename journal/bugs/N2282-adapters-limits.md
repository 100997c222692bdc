# N2282: The adapter ran under the database's `transaction_timeout` and `temp_file_limit`

- **Found by** an outside check of attached databases, by a model, as a lead. That they keep a large inbox from draining was not shown.
- **Cause.** `Sessions.prepare` left them out.
- **Fix.** It lifts them.
- **Test.** `ApplicationTest.theDatabasesLimitsOnTransactionsAreNotTheAdapters`.
