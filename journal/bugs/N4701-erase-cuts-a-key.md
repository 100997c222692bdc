# `erase` cut a key short, and deleted another customer

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** The key's type was a domain over `varchar(6)`. An order for C100017 erased C10001.

**Cause.** Keys were cast to the column's type, and an explicit cast cuts without complaint.

**Fix.** Keys are compared in the type below all domains, with no length. One that even this type might change is refused. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `AttachedErasureTest.aKeyIsNeverCutOrRoundedToFit`, with twelve cases.
