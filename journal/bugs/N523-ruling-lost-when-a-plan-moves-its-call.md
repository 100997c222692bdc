# A ruling on a plan was lost when the plan moved its call again

- **Found by:** The simulator, once its decisions on plans went through the real checks.
- **How it showed:** A call was undone at the place to which a plan had moved it. A further order on that plan moved it back, and it ran.
- **Cause:** Rulings were looked for only at the places that published repairs had given a call.
- **Fix:** They are also looked for at the places of drafts.
- **Test:** `CallOrderTest.aRulingOnAPlanFollowsItsCallWhenThePlanMovesThatAgain`.
