# A batch ignored its key, and two smaller mismatches

- **Found by.** An outside check of the clients, by a model.
- **How it showed.** A batch that was repeated under one `Idempotency-Key` header ran twice. One line that was not UTF-8 refused a whole
  batch. A session could not `save` a row after it had read one field again.
- **Cause.** Nothing looked at the header. The body was decoded before it was split. `save` took the row's newest receipt, whatever it
  covered.
- **Fix.** Batches and streams refuse the header, and a grant, which ignored it too, keeps its id under it. Each line is decoded alone.
  `save` compares with the newest receipt that covers what is saved, and takes a value that was read since as unchanged too.
- **Test.** `ApiTest.aKeyForAWholeBatchIsRefused`, `aLineOfABatchThatIsNotUtf8FailsAlone` and
  `aGrantThatIsRepeatedUnderItsKeyIsTheSameGrant`; `SaveTest.aRowCanBeSavedAfterOneOfItsFieldsWasReadAgain`.
- **Costs and what failed.** A program that sends the header with a batch must move its keys into the lines.
  Refusing a decision whose header and body have different keys was tried and taken back: the Java client sends both, so all its decisions failed.
- **Found in the fix** by an outside check of the fixes, by a model. A `save` that put back a value which a later read had overtaken was
  acknowledged and not written. It could mean either, so it is now refused (`SaveTest.aSaveOfAValueThatALaterReadHasOvertakenIsRefused`).
  Two different grants under one key shared an id, which now also depends on the request.
