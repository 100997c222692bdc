# Answered decisions were counted as open

**Found** by an outside check of orders and outside effects, by a model. `repair show` and the signed report disagreed with the listing.

**Cause.** They used the status as published.

**Fix.** All three use `Revised.resolving`. A summary now reads each decision that its repair raised. A silent partition keeps its published counts.

**Test.** `RepairViewsTest.aSummaryCountsAnAnsweredDecisionAsItsListingDoes`.
