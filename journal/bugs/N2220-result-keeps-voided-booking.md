# N2220: A result kept the answer to a voided booking

- **Found by.** The simulator, seeds 79704965719 and 79704966268 at 7ac0bac3. No release has the bug.
- **How it showed.** Two repairs rebooked one label. Its result ended with the first one's tracking number, which had been voided.
- **Cause.** Waiting verdicts were split into one follow-up for each payer, in the order of the payers' numbers. If the older plan was applied last, the later answer was published first.
- **Fix.** All of an action's verdicts go into the follow-up of the last one's payer.
- **Test.** `ResultOrderTest`.
