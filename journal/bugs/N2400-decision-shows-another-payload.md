# N2400: After a loss, a decision did not show the step that it asked about

- **Found by.** `RandomLossesTest`, whose clerk answers from the provider's books alone.
- **How it showed.** Two lost repairs had changed a booking from 13 to 7 to 5. Once they were ordered again, the questions about sending and voiding 7 showed 13 as sent and 5 as right. An adjustment on the way showed no amount. A wrong answer then doubles or drops a payment.
- **Cause.** A decision showed the first payload that its repair had taken back. Lost steps are all asked about under one repair. The older test answered by key, which no decision shows.
- **Fix.** A question about a wrong payload shows that one, and one about an adjustment that is not the last gives its payload.
- **Test.** `RandomLossesTest.eachLostStepIsShownAsItWas`.
