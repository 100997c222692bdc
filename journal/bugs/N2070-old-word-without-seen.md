# An answer with no `seen` seconded one about a later payment

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** The endorsement hashed only the marks that were passed.

**Fix.** It hashes the questions as they are.

**Test.** `WhatApproversSawTest.andSecondsNoWordAboutALaterPayment`.
