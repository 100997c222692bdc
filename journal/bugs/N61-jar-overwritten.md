# Copying a new jar over the old broke the running release

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** Valid requests failed for good with `NoClassDefFoundError`.

**Cause.** Classes were loaded lazily from the operator's file.

**Fix.** A node runs from the copy that it has just kept.

**Test.** `KeptCodeTest.aNodeRunsOnThoughItsJarIsOverwritten`.

**Cost.** Providers run twice at a start: once for the checks that come before the data folder is touched.
