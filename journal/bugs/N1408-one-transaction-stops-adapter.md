# N1408

A large sum, a long number, a large delete or one byte stopped the adapter for good.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** A counter overflowed, a digest was parsed as a number, pages had no bound in bytes, and text was assumed to fit Unicode.
- **Fix.** Each is handled. A row that cannot be read goes to `unpick.unread`, and its undo awaits a decision. Blocks have their own thread and a fourth connection, and the adapter starts again after a failure.
- **Test.** `ValuesTest` has the sum, the number and the byte, and no test has the large `DELETE`.
