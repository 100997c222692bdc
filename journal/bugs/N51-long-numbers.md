# A long number that was written could not be read

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** An unrounded decimal of 121 digits in a posting stopped its partition on every leader. A legal decimal of 100 places, or one that `BigDecimal` rewrote with an exponent, broke followers, the mirror and the listings.

**Cause.** One mapper held the limits of the door, and was also used to read what had been saved. Nothing checked what a handler wrote. The door counted the digits as typed, so rewriting a number could take it past the limit.

**Fix.** `Json.MAPPER` now reads all that it can write, which also frees a partition that was stuck. `Json.admit` checks a value once, where it comes from a client or a handler. It counts significant digits, which no rewriting changes. A saved text that is no JSON is listed as text.

**Test.** `OddValuesTest`, `ValuesAtTheLimitsTest` and `DeliveryTest.aPostingThatAnEarlierReleaseSavedPastTheLimitsStillLeaves`.

**Cost.** Each answer, payload and call is scanned once more. A handler that sent a longer number to an HTTP receiver now fails, in a replay too, where a person is asked.
