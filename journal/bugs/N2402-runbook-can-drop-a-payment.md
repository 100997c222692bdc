# N2402: Following the runbook after a loss could leave an order unpaid

- **Found by.** `RandomLossesTest`.
- **How it showed.** A request was lost, and the call that had paid for it was not. Its client repeated it. One decision asked about taking the first payment back, and another whether the second had left. The clerk found the payment at the provider, and answered `send` and `happened`.
- **Cause.** The runbook and the decision spoke only of what the provider has now.
- **Fix.** The runbook has take-backs answered first, and the decision says to send if the first payment is to be taken back. Nothing refuses the two answers together, since nothing links the two effects.
- **Test.** `RandomLossesTest.theProviderEndsWithWhatIsRight` follows the runbook. It failed in the old sequence.
