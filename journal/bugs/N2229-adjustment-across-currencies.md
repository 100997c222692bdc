# N2229: An adjustment netted two currencies

- **Found by.** The simulator's runs about money.
- **How it showed.** A charge of EUR 20 should have been JPY 1,000. It stood, and JPY -1,000 was sent. Its plan had shown both in full.
- **Cause.** Any two payloads of one action were adjusted.
- **Fix.** Another currency is reversed in full.
- **Test.** `PayeesTest.aChargeInTheWrongCurrencyIsReversedInFull`.
