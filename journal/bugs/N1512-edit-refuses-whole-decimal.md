# N1512: An edit refused `2.0` for an integer

**Found** by an outside check of the clients, by a model. The tool's JSON Schema allows it.

**Cause.** `JsonValues` went by the form of the number.

**Fix.** It goes by the value, below 2^53. Above that a fraction or an exponent suggests a double that has lost digits.

**Test.** `McpCitingTest.anEditTakesAWholeNumberWithAFraction`.
