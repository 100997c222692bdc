# Operators were told misleading things

**Found** by a reading of the manual and the journal, by a model. A doubt about an adjustment began "It arrived", and `--max` refused a sum with commas in Java's words (K171).

**Fix.** The first says that the original arrived, and each question [names its step](N1218-question-names-no-step.md). The second says how to write an amount. What is left wrong is [counted apart](K224-left-counts-as-repaired.md).

**Test.** `FieldReportsTest` has the first text.

A plan says that it takes two approvers (`WhatApproversSawTest.aPlanSaysThatItTakesTwo`), and a question [shows its correction](K316-correction-in-doubt-not-shown.md).
