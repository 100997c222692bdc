# N1402

An undo wrote a document into its checksum's column.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The journal's digests looked like values, and were spelled out across columns.
- **Fix.** The trigger lists the slots that it abridged, and a digest is spelled out only in its own column. Unpick's own cells still cannot tell a long value from its checksum in the same column, which can cost a question.
- **Test.** `ValuesTest.aChecksumIsNotTakenForTheJournalsDigest`. `OpenBugsTest.aLongValueIsToldFromItsChecksum` shows the rest. Another mark for digests would make every long value that 0.5.0 stored look wrong.
