# A revoked operator's answers about outside effects stood, unlisted

**Found** by an outside check of orders and outside effects, by a model. Two unpaid refunds stayed `compensated`, and the revocation said that it affected nothing.

**Cause.** A revocation looked only for verdicts on actions.

**Fix.** `StandingOrders` indexes all other orders by author, and the revocation lists them in an `orders-stand` question. The upgrade indexes the earlier ones. The decisions do not open again: a status never falls, and only the receiver knows whether an answer was true.

**Test.** `WhatApproversSawTest.aRevokedOperatorsAnswersAndOrdersAreListed`.
