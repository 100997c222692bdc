# N6008: A respelt line is believed about another real reference

- **Found by** an outside check of the last fixes, by a model. **Open.**
- **How it shows.** A provider's file says that `1001.10` is refunded, and a spreadsheet makes that `1001.1`, which is another charge. The first is asked about. The second is taken for refunded, and keeps its wrong sum.
- **Cause.** [The guard](N5601-references-respelt-by-a-spreadsheet.md) is in the unlisted effect. The listed one cannot know that the other exists: it may be in another partition, and no index has references.
- **Argued, and not built.** Doubting every line that could be a respelling would doubt all numeric references. Finding the twins takes a pass over every partition's history for each file.
- **Test.** `StatementsTest.aLineIsNotBelievedIfItMayBeAnotherReferenceRespelt`, which is expected to fail.
