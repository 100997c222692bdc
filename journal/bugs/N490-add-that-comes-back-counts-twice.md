# An add that comes back counts twice if somebody has entered it again

- **Found by:** An outside check of the fixes, by a model.
- **How it shows:** A sound charge of 30 is revoked by mistake, a clerk enters 30 again, and the agent is reinstated. The account has 60, and nobody is asked.
- **Cause:** Work that comes back is no debt.
- **Still open.** To book it like a [missing add](N481-top-up-of-a-free-sale.md) would pair it with the first later add of that amount, which mostly ran before the revocation. So every stop and reinstatement would ask about everyday work, and still miss the clerk.
  It needs a debt that starts when the revocation was published, and there was no time to build that.
- **Test:** `FixByHandTest.anAddThatWasEnteredAgainIsAskedAboutWhenTheFirstComesBack`, which is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
