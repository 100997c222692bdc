# N1114: A discarded patch stays in force

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A partition took any epoch up to the last done one for done.

**Fix.** Directives now name the last epoch that may have patched.

**Test.** With the fix taken out (`discarded-patch-stays`), 1 of 24 seeds of `lab simulate --mistakes` fails.
