# N2230: A stop sent a payment that was with a person

- **Found by.** The simulator's runs about money.
- **How it showed.** A repair dropped a refused payment, and was stopped. The take-back sent it with no answer, though somebody may have paid by hand.
- **Cause.** The question ended once the effect was right.
- **Fix.** `asked-before` outlasts that, as `left-before` does.
- **Test.** `PayeesTest.aRefusedPaymentThatGoesAndComesBackIsAskedAboutAgain`.
