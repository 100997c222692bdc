# N1402

An undo wrote a document into its checksum's column.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The journal's digests looked like values, and were spelled out across columns.
- **Fix.** The trigger lists the slots that it abridged, and a digest is spelled out only in its own column. In Unpick's own cells, a digest and a value that looks like one each have a mark. What 0.5.0 stored has none, and equals either.
- **Test.** `ValuesTest.aChecksumIsNotTakenForTheJournalsDigest`, and `aLongValueIsToldFromItsChecksum`.
