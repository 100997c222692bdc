# Another operator's amendment completed a half-sent plan

**Found** as a lead, by reading, by an outside check of the clients and connectors, by a model.

**Cause.** Any order without `more` marked the plan complete, so a part of a file could be applied.

**Fix.** While a plan awaits more, it takes amendments only from their sender. Anybody can still discard it.

**Test.** `AmendTest.anotherOperatorCannotCompleteAPlanThatIsHalfSent`.
