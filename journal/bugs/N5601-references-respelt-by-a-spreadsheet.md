# `decision holds` refunded twice after a spreadsheet had dropped leading zeros

**Found by** an outside check of the fixes to files and nodes, by a model.

**How it showed.** After a restore, the provider's export said that three charges were gone. It had been through a spreadsheet, so `000123` was `123`, and a reference of 16 digits ended in 0.
With `--others unchanged`, those two were refunded again, and nobody was asked.

**Cause.** The command line knows a spoilt reference only by its look, and these look sound. The true reference then counted among the others.

**Fix.** Before an effect counts among the others, it looks for what a spreadsheet would have made of its reference (`Respellings`). If that is listed, the effect is asked about.
Nothing new is stored, and the console and the API get the same guard. A needless question comes if both `123` and `0123` are real references, and only the first is listed.

**Rejected.** Refusing a file with references that match no effect: after a loss, a receiver rightly holds things of which the cluster knows nothing.

**Dates.** The form of `1-Sep` for `SEP-1` depends on the locale, and may have gained a year. So a line that looks like a date is also stored under its numbers in no order, and under each two of three. Months are known by name in nine languages.

A number of up to five digits is stored so too, as the date that it is in the systems of 1900 and 1904, and a fraction as a time of day. `SEP-1` had been refunded twice if the file said `46631`.
That asks needlessly only in a kind that has both such numbers and references like dates.

**Left.** [N6008](N6008-a-respelt-line-is-believed.md).

**Test.** `StatementsTest.aReferenceThatASpreadsheetMayHaveRespeltIsAskedAbout`.
